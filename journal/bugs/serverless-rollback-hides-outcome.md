# The serverless client reported a definite error for a transaction that had committed

**Found by** an independent model tester of the clients.

**How it showed.** The response to `COMMIT` was lost, or was `OUTCOME_UNKNOWN`. `transaction()` then threw "cannot rollback - no transaction is active", after which
an application may repeat the transaction.

**Cause.** The client sends `ROLLBACK` after a failed `COMMIT`, and throws the error of that `ROLLBACK` in place of the first. It had dropped its baton, so the
`ROLLBACK` opened a new stream, and failed.

**Fix.** This client's `ROLLBACK` succeeds if it opens a stream or has the baton of an aborted transaction. The client then throws its first error.

**Twin.** A refusal of the `ROLLBACK`, as during the outage that failed the `COMMIT`, also replaced the error. The entry node now answers it by itself.

**Not fixable.** If the `ROLLBACK` reaches no node, its network error is thrown. The manual counts every network error as an unknown outcome.

**Tests.** "transaction() reports no definite error after ..." in `serverless.test.ts`, for three kinds of loss. All failed before.

**Cost.** `exec("ROLLBACK")` as the first call on a connection succeeds, where SQLite reports an error.

## A connection that stayed aborted

An independent model tester of the upgrade found a hang in that twin's first fix. A stream with a changed pragma got `OUTCOME_UNKNOWN` and its aborted baton, since only
the owner can encode another. `transaction()` never sends a second `ROLLBACK`, so every later call failed. So did a refused `ROLLBACK` after the application's own error.

Now every `ROLLBACK` of this client inside a transaction succeeds. A stream with settings gets its baton with the prefix `~`, for which the owner rolls back, and continues
with the same pragmas outside a transaction. An owner of 0.3.0 answers that baton once with `BATON_INVALID`, and the pragmas are lost, as they were in 0.3.0.

The tests are "a refused ROLLBACK ... keeps the connection usable", and "transaction() reports no definite error after an aborting response", which no longer sends its own `ROLLBACK`. All three failed before.
