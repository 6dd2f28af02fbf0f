# Exports with two LIKE indexes could not be imported

**Found by** an independent model tester of the fixes after 0.4.0.

**How it shows.** Two indexes with `LIKE` are filled under `case_sensitive_like`. One is unique only under that pragma, and the other has different entries under the default.
The import of a dump fails. 0.3.0 and 0.4.0 refuse both formats. Commit 6ca0e7e accepted them, but left [indexes that missed rows](imports-and-case-sensitive-like.md).

**Cause.** `repair_case_sensitive_file` requires the whole file to pass its check under the pragma. A dump builds the second index under the default, and so does that repair.
The result passes under neither setting, so an imported SQLite file cannot be exported and imported again.

**Fix.** SQLite checks only whole tables, under one setting. So in a file with a unique `LIKE` index, each index that evaluates an expression and is valid under the default is first rebuilt under the pragma.
The file is then checked under it, and those indexes are rebuilt under the default.

**Test.** The cases `mixed`, `two-indexes` and `virtual-like` of `both_exports_of_tables_with_failing_or_stale_expressions_are_imported`. It failed before.

**Cost.** Two more rebuilds of these indexes, only for such a file that has failed its first check.

**Open.** One index can be filled under both settings, and not be unique under the default. The first version of this fix rebuilt it under the pragma, also from a dump.
An independent model tester showed that queries then missed the rows that were written under the default, so that was undone: a refusal is better than a wrong answer.
No statement can build that index, and SQLite's own check calls it corrupt.
A later attempt built it without the constraint, and then added `UNIQUE` to the stored definition. A query found all rows, but `integrity_check` reported a non-unique entry, so the file would fail its next import.
The rows violate the constraint under the default, so an import can only refuse them, or drop a row or the constraint. `dump_restores_a_unique_index_that_was_filled_with_and_without_case_sensitive_like` is expected to fail.

**Prevention.** The authorizer now refuses to write such a table under the pragma (`like_guard.rs`), so only older databases have one, and `db export` warns of it.
Evaluating the schema's `LIKE` without the pragma was rejected: it would silently change indexes that were always filled under it.
Under the pragma SQLite also failed to parse such a schema again, which turned a failed `ALTER COLUMN` into status 500. The function is now marked as constant.
The tests are in `schema_guards.rs`.
