# Overload refused the ROLLBACK of an aborted transaction

**Found by** an independent model tester of the clients.

**How it showed.** The response to a `COMMIT` was lost while the database shed reads. The serverless client's `ROLLBACK` got `OVERLOADED`, which replaced the network error, so the documented retry wrote twice.
After a timeout, the same refusal left the connection aborted for good.

**Cause.** Only open transactions were exempt from shedding. The refusal had status 200, which the entry node's correction of refused rollbacks does not see.

**Fix.** A request that only rolls back an aborted transaction is exempt too, for every client.

**Test.** `full_queue_does_not_refuse_the_rollback_of_an_aborted_transaction`.
