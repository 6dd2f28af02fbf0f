# OR IGNORE and OR FAIL corrupted a referenced virtual table

**Found by** an independent model tester of the engine. SQLite and 0.3.0 have it too.

**How it showed.** [A foreign key to `_content` or `_rowid`](keys-to-exempt-shadow-tables.md) refused an `UPDATE OR IGNORE` of an FTS5 or R-Tree row. Half of the change committed, and `integrity_check` failed.

**Cause.** SQLite takes any constraint error of a module for a conflict that precedes its changes.

**Fix.** Both clauses apply only to the module's own errors and to a duplicate rowid. Any other constraint aborts the statement, as a foreign key does in an ordinary table.

**Test.** `conflict_clause_keeps_no_part_of_a_write_that_a_shadow_table_refuses` failed before.

**Limit, by the code.** A trigger or an action on the shadow table that fails on a primary key still passes for a duplicate rowid.
