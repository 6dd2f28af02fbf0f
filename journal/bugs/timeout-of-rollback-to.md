# A ROLLBACK TO that timed out took effect

**Found by** an independent model tester of the engine. 0.3.0 and 0.4.0 have it too.

**How it showed.** `ROLLBACK TO` failed with `STATEMENT_TIMEOUT`. The `COMMIT` then succeeded without the `UPDATE` that had preceded it.

**Cause.** The timeout interrupted the opcode after the rollback. The counts of savepoints and written rows were unchanged, so the transaction passed as intact.

**Fix.** A timeout inside `SAVEPOINT`, `RELEASE` or `ROLLBACK TO` aborts the transaction.

**Test.** `rollback_to_a_savepoint_that_times_out_aborts_its_transaction` failed before.

**Cost.** It does so even if the statement had no effect.
