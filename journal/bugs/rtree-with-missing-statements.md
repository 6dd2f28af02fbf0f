# An R-Tree with an auxiliary column lost writes

**Found by** an independent model tester of the engine. It is SQLite's defect, and 0.3.0 and 0.4.1 have it.

**How it showed.** After a query timed out while it connected the table, its transaction missed rows, and a `DELETE` committed without effect.
Beside an invalid foreign key to `_rowid`, or one that cascades to a full-text table, inserts committed a corrupt tree.

**Cause.** `rtreeSqlInit` overwrote its error with the result of compiling the update of the auxiliary columns. The table then skipped its missing statements, and reported success.

**Fix.** It keeps the error, as it does for a table without such a column.

**Tests.** `rtree_finds_its_rows_after_a_timeout_in_its_connection` and `rtree_with_an_auxiliary_column_reports_a_failed_compilation` failed before.

**Cost.** Beside such a key, the table cannot be read either until the child table is dropped. A tree that is already corrupt is not repaired.
