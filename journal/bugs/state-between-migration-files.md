# State of one migration file changed the next

**Found by** an independent model tester of the data tools, who saw each of the first three once.

All pending files run on one connection and in one transaction, so each file must undo its own state.

| Symptom | Cause | Fix |
|---|---|---|
| The next file's `INSERT` went to a temporary table, and was lost | The table was renamed, and the command dropped its first name | It also drops each new name |
| After `case_sensitive_like`, the next file could not create an index with `LIKE` | SQLite's `OFF` defines a `LIKE` that is not deterministic | A patch marks it as deterministic, like the built-in one |
| A deferred violation passed if the next file repaired it | Only the `COMMIT` checked | `PRAGMA foreign_keys = VERIFY` checks when the deferral ends. An older node ignores it |
| A twin: an orphan was committed, if its file deferred all keys and dropped any parent table | The node counts violations again after such a drop, at the `COMMIT`, when the keys were no longer deferred | A `RELEASE` makes it count before the deferral ends |
| A twin: `secure_delete`, `analysis_limit` and `cell_size_check` lasted | They were not reset | They are |
| A twin: a temporary `AUTOINCREMENT` table leaves a `sqlite_sequence` that hides the real one | SQLite cannot drop it | A later file of the run that names it fails |

**Tests.** New cases in `temporary_objects_end_with_their_file`, `settings_end_with_their_file_and_all_files_stay_atomic` and `end_of_deferral_keeps_violations`.
