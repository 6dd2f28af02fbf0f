# A failed ROLLBACK TO ended an aborted transaction

**Found by** an independent model tester of the clients. 0.3.0 and 0.4.0 have it.

**How it showed.** After its owner's restart, Rust's `COMMIT` and `ROLLBACK TO` failed. The next write autocommitted.

**Cause.** `ROLLBACK TO` counted as [a script](script-after-failed-commit.md), which moves to a new stream.

**Fix.** A script starts with neither that nor its twin `RELEASE`.

**Test.** `end_of_a_savepoint_after_a_failed_commit_leaves_the_transaction_aborted` failed before.
