# `db migrate` failed on its own concurrency, and reported a commit as a failure

**Found by** an independent model tester of the operator's tools. 0.3.0 and 0.4.0 have both.

| How it showed | Cause | Fix | Test, which failed before |
|---|---|---|---|
| All 32 databases of 33 MB failed an `UPDATE` that had passed the trial | Together they filled the burst pool, which fails a statement. Only refusals were repeated | `SQLITE_NOMEM` is transient unless the database has passed its own limit | `migration_is_repeated_only_if_other_databases_had_its_memory` |
| The node at `--url` died during the commit. The command said "Failed: 1", with exit code 1 | Only the last attempt's error counted | An unanswered attempt gives exit code 3, until the history has been read again | `failure_after_a_lost_response_has_an_unknown_outcome` |

**Twin.** `db check` uses the same test for transient errors.
