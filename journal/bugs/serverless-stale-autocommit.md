# After a refusal, an atomic batch of the serverless client committed in part

**Found by** an independent model tester of the clients. 0.3.0 did not have it.

**How it showed.** At a rate limit, `RAISE(ROLLBACK)` ended a transaction. The next `batch(..., "write")` had no `BEGIN`.

**Cause.** After a failed statement, the client asks `get_autocommit` in a request of its own. [The response that keeps its session](serverless-session-after-refusal.md)
had an error there, which the client ignores. It kept its previous answer, and it omits `BEGIN` inside a transaction.

**Fix.** If the baton is outside a transaction, that response answers the last `get_autocommit` with true. This covers every kind of refusal.

**Twin.** The owner gave that request an error and a null baton if the stream had lost its temporary objects, so the client missed both facts.
It now answers true and returns the baton, whose next request reports the loss.

**Tests.** "a batch is atomic after a refused check of autocommit" in `serverless.test.ts`, and `check_of_autocommit_does_not_hide_the_loss_of_temporary_objects`. Both failed before.

**Cost.** A lone `get_autocommit` can succeed although it was refused. It shows only what its baton contains.
