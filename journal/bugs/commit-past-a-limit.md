# After a `COMMIT` passed a limit, a second `commit()` succeeded without the writes

**Found by** an independent model tester of the clients. 0.3.0 and 0.4.0 have it.

**How it showed.** FTS5 wrote its index during the `COMMIT`, which got `SQLITE_FULL`. Python's next `commit()` returned normally, and Rust's next statement autocommitted.

**Cause.** `update_transaction` exempted `COMMIT` from the rule that a rollback by SQLite aborts the transaction.

**Fix.** The exemption is removed. Its twin `RELEASE` never had one.

**Test.** `commit_or_release_that_passes_a_limit_aborts_its_transaction`, which failed before.

**Cost.** The stream needs a `ROLLBACK`, as the manual already said.
