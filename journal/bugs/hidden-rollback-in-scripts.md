# A failed Go or Rust script let a part of its transaction commit

**Found by** an independent model tester of the clients. 0.3.0 had these bugs.

| How it showed | Cause |
|---|---|
| Go's `tx.Exec` of several statements failed, and the next statement autocommitted | The client appends a conditional `ROLLBACK`, which also ends an aborted transaction |
| The same after Rust's `execute_transactional_batch` in a transaction, whose `commit()` then succeeded | The batch's `BEGIN` fails, and its `ROLLBACK` ends the outer transaction |
| A Go script of over 20 MiB committed a `DELETE` after its copy had failed, without an error | The client sends `BEGIN`, unconditional batches of 4,096 statements and `COMMIT`, and reads the errors of only the first batch |

**Fix.** If a step of such a batch fails in the transaction of an earlier request, that transaction is aborted, and the other steps are skipped.
Later statements and the `COMMIT` report the first error.

Other programs may send Go's bodies on purpose, so the rule cannot apply to all. The entry node recognizes Go by its header, and adds the field `aborts_on_step_error`.
The owner recognizes Rust's batch by its form. Go's fix needs both nodes to be upgraded.

**Tests.** `failed_script_aborts_the_transaction_around_it` replays Go's requests, and `transactional_batch_aborts_the_transaction_around_it` runs the Rust client. Both failed before.

**Cost.** The entry node copies these Go bodies once. A program that relied on the hidden rollback must send its own.

**Regression.** An independent model tester of streams found that a script of over 20 MiB stored nothing if it ended in `VACUUM` or a checkpoint, which the client moves into its transaction.
`PRAGMA synchronous` is a twin. In a batch without the conditional `ROLLBACK`, the error of a `VACUUM`, or of a pragma that does not write, no longer aborts.
`large_script_commits_despite_statements_that_cannot_run_in_a_transaction` failed before. Any other error still fails the script, even one that was harmless in 0.3.0.

**Open.** Go removes each `ROLLBACK` and `ROLLBACK TO` from a script of over 20 MiB, and commits what they would undo. No fix is possible in the server, which gets the same requests
as for a script without them. `large_script_rolls_back` replays that, and is expected to fail.

## A third tester, on scripts of over 20 MiB

| How it showed | Result |
|---|---|
| A failed `VACUUM INTO`, or a pragma without its semicolon, was ignored, and the `DELETE` after it committed | Both abort. `failed_script_aborts_the_transaction_around_it` failed before |
| `foreign_keys = OFF` had no effect after the client's own `BEGIN`, so `REPLACE` cascaded | It runs as `SUSPEND`, and `ON` as `RESUME`: `large_script_turns_foreign_keys_off` |
| The client reported the error of an early `VACUUM` after its `COMMIT` | A step that does not abort now has an empty result: `large_script_that_reports_an_error_commits_nothing` |
| A dump's `CREATE TABLE IF NOT EXISTS sqlite_sequence` aborted it, which 0.3.0 restored | It is skipped: `large_dump_with_a_sequence_is_restored` |
| A fourth tester: `PRAGMA cache_size=10MB` without a semicolon hid the next statement | It aborts: `failed_script_aborts_the_transaction_around_it` |

The tests of the last four rows were expected failures before. The rule that ignored all errors of pragmas but syntax errors is gone. `large_script.rs` lists
the whole statements whose failure is harmless. The cost: the server cannot see the script's own `BEGIN`, so a `foreign_keys = OFF` after it applies too, unlike in SQLite.
So does an `ON`, after which a `DELETE` cascades: `large_script_cannot_turn_foreign_keys_on_after_its_own_begin` is the expected failure.
A fifth tester found two spellings that were still ignored.

## A deferred violation that committed

The fifth tester also found this regression. A parent that was inserted after `ON`, for a child from under `OFF`, offset another row's deferred violation, since SQLite has one counter for the transaction.
Its twin: a violation that was repaired under `OFF` still failed the `COMMIT`.

**Tried, and undone.** The commit of such a script [counted the rows](../foreign-key-default.md#deferred-keys). An independent model tester found that it then failed on an untouched key without a parent table or a unique index.
A second version omitted such keys, and the next tester committed a new orphan by dropping that index or table. Both were undone, since they only moved the bug.

**Fix.** The `COMMIT` counts the rows if SQLite has counted a violation when or after the script first had keys off. SQLite's counter decides whether that count omits unresolved keys.
At 0, the commit would have succeeded, so they are omitted, and only a new orphan of a resolved key changes the outcome. Otherwise it would have failed, so they are included, and it succeeds only without any new orphan.

| Not built | Why |
|---|---|
| Omit only the keys that were unresolved before the transaction | It also refuses a valid script that drops a parent under `OFF`, and later repairs a violation |
| Refuse any deferred violation after `OFF` | It refuses valid scripts that leave no orphan |
| Compare with the orphans at each `ON` | It is exact, but scans the database for each `ON`, also in scripts without a violation |

**Tests.** `large_script_checks_deferred_keys_after_it_has_turned_keys_on_again` and `large_script_can_repair_or_leave_an_orphan_while_keys_are_off` failed before.
The cases of the undone versions are `large_script_commits_beside_a_key_without_a_parent_table_or_index` and `large_script_cannot_hide_a_violation_by_dropping_its_parent_table_or_index`.

**Cost.** That commit scans the deferred keys. It cannot tell an offset violation from an orphan that was written under `OFF`, so it refuses both, although 0.4.1 and SQLite commit the latter:
`large_script_cannot_leave_an_orphan_before_a_repaired_violation`. An explicit `SUSPEND` keeps SQLite's counter.

**Open.** An offset violation still commits if the script then drops its parent's table or unique index: `large_script_cannot_hide_an_offset_violation_by_dropping_its_parent_index` is expected to fail.
By the code, a violation that was repaired under `OFF` still fails the commit beside an unresolved key.
