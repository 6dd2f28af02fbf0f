# Overload refused the ROLLBACK of an aborted transaction

**Found by** an independent model tester of the clients.

**How it showed.** The response to a `COMMIT` was lost while the database shed reads. The serverless client's `ROLLBACK` got `OVERLOADED`, which replaced the network error, so the documented retry wrote twice.
After a timeout, the same refusal left the connection aborted for good.

**Cause.** Only open transactions were exempt from shedding. The refusal had status 200, which the entry node's correction of refused rollbacks does not see.

**Fix.** A request that only rolls back an aborted transaction is exempt too, for every client.

**Test.** `full_queue_does_not_refuse_the_rollback_of_an_aborted_transaction`.

## Twins

The same tester lost the response to a `COMMIT` of the npm package `libsql`, which keeps its baton. Its `ROLLBACK` got `BATON_REUSED`, "so the request did not run", which the client threw in place of the network error.
It sent no second `ROLLBACK`, so the connection stayed aborted. A lone `ROLLBACK`, or its `describe`, with a used baton now runs on a new stream, and the rate limit spares it.
The tests are `rollback_with_a_used_baton_succeeds_and_its_stream_continues` and `rate_limit_admits_the_rollback_after_a_lost_commit`.
