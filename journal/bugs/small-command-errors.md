# Small errors of the commands

**Found by** an independent model tester of the data tools, who saw each once.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `PRAGMA wal_checkpoint` failed a migration | It ran inside the transaction | It is omitted, since a node has no WAL | `pragmas_take_effect_or_are_refused` |
| `db migrate` and `db check` gave up after one `UNAVAILABLE` | The listing had no retry | It has that of the other requests. A refused connection still fails at once | `listing_is_repeated_after_a_transient_error` |
| A database above its size limit could not be forked | The command lacked the route's parameter | `--max-size` | `fork_takes_a_size_limit_and_a_lost_result_is_not_a_refusal` |
| `db create x >/dev/full` exited with 1, like a refusal | A failed print was an ordinary error | After a change it exits with 3, and says that the change was made | The same |
| The shell named no line for an unknown dot command | Only statements got one | Commands do too | `failed_or_truncated_script_commits_no_open_transaction` |
