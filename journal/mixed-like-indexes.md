# Exports with two LIKE indexes could not be imported

**Found by** an independent model tester of the fixes after 0.4.0.

**How it shows.** Two indexes with `LIKE` are filled under `case_sensitive_like`. One is unique only under that pragma, and the other has different entries under the default.
The import of a dump fails. 0.3.0 and 0.4.0 refuse both formats. Commit 6ca0e7e accepted them, but left [indexes that missed rows](imports-and-case-sensitive-like.md).

**Cause.** `repair_case_sensitive_file` requires the whole file to pass its check under the pragma. A dump builds the second index under the default, and so does that repair.
The result passes under neither setting, so an imported SQLite file cannot be exported and imported again.

**Fix.** SQLite checks only whole tables, under one setting. So a file with a unique `LIKE` index first has its expression and partial indexes rebuilt under the pragma.
It is then checked under it, and each index is rebuilt under the default if its rows allow that.

**Twin.** A dump used the pragma only for a table that passed its check under it, which one row that was written without the pragma prevented. Surplus entries no longer count: if no row is
missing from a unique index, the rows are unique.

**Test.** The cases `mixed` and `two-indexes` of `both_exports_of_tables_with_failing_or_stale_expressions_are_imported`. It failed before.

**Cost.** One more rebuild of these indexes, only for such a file that has failed its first check.

**Open.** If `LIKE` is part of a unique key, rows that were written under both settings can be duplicates under each. No statement can rebuild that index, and SQLite's own check calls it corrupt.
A dump of such a key also fails if its rows are unique only under the pragma; the file export then works. `dump_restores_a_unique_index_that_was_filled_with_and_without_case_sensitive_like` is expected to fail.
