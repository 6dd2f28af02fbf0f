# The serverless client reported a definite error for a transaction that had committed

**Found by** an independent model tester of the clients.

**How it showed.** The response to `COMMIT` was lost, or was `OUTCOME_UNKNOWN`. `transaction()` then threw "cannot rollback - no transaction is active", after which
an application may repeat the transaction.

**Cause.** The client sends `ROLLBACK` after a failed `COMMIT`, and throws the error of that `ROLLBACK` in place of the first. It had dropped its baton, so the
`ROLLBACK` opened a new stream, and failed.

**Fix.** This client's `ROLLBACK` succeeds if it opens a stream or has the baton of an aborted transaction. The client then throws its first error.

**Twin.** A refusal of the `ROLLBACK`, as during the outage that failed the `COMMIT`, also replaced the error. The entry node now answers it by itself. It cannot encode
a baton, so a stream with changed pragmas or temporary objects gets `OUTCOME_UNKNOWN` instead, and must send `ROLLBACK` again.

**Not fixable.** If the `ROLLBACK` reaches no node, its network error is thrown. The manual counts every network error as an unknown outcome.

**Tests.** "transaction() reports no definite error after ..." in `serverless.test.ts`, for three kinds of loss. All failed before.

**Cost.** `exec("ROLLBACK")` as the first call on a connection succeeds, where SQLite reports an error.
