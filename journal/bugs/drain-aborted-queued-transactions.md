# A drain aborted short transactions of writers that waited for each other

**Found by** the test of ten rolling restarts under transactions of 100 ms, after a reading of the move.

**Cause.** The last attempt of a move suspended new requests for about 200 ms. Writers that already waited for the lock then began one transaction after another, and the stop aborted the current one.
A single transaction that began just before that attempt also had only those 200 ms, although the manual gives it 1.5 s.

**Fix.** In that attempt, a request that gets its lock or thread and continues no transaction goes to the next owner. The attempt lasts up to 1.5 s while a transaction is open that began during the drain.
Older ones have had their time, so an idle transaction still pauses its shard for only 200 ms.

**Test.** `ten_rolling_restarts_fail_no_short_transaction_and_lose_no_usage`, which failed before.

**Cost.** A shard in which long transactions keep beginning pauses for up to 1.5 s in a drain. Each request reads one more flag.

**Twin.** A draining node closed a WebSocket in any pause, also inside a transaction. An open transaction now counts as a request (`drain_closes_a_socket_after_its_transaction`).
