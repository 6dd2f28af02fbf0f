# The repetition of a keyed `BEGIN` waited for its own first attempt

**Found by** an independent model tester of the clients. 0.3.0 has it.

**How it showed.** A keyed request began a transaction and wrote, and its client disconnected meanwhile. The repetition waited 5 s for the write lock.
With a client timeout of 0.5 s, 60 repetitions got no response.

**Cause.** The abandoned attempt ran to its end, and its stream kept the lock. Its outcome was kept only if the request had a baton.

**Fix.** It is also kept if the request may write and has left state in a stream. A request that only reads still runs again.

**Test.** `repetition_continues_the_transaction_that_its_first_attempt_has_begun` failed before.

**Cost.** An independent model tester of this fix showed that a repetition after the transaction's timeout gets the first response too, and its `COMMIT` then fails with `TRANSACTION_TIMEOUT`.
It used to run again. That is kept: a response that is lost after it was logged behaves the same, and the manual promises that nothing runs again.
