# Widening a referenced key timed out

**Found by** an independent model tester of the engine. 0.3.0 and 0.4.0 have it too.

**How it showed.** `ALTER COLUMN` from `VARCHAR(36)` to `VARCHAR(64)` got `STATEMENT_TIMEOUT` with 10,000 parents and 20,000 children without an index.

**Cause.** Any other text of the type counted as a conversion, which checks the children of each row.

**Fix.** The comparison ignores the type's size, on which no value depends. The check of all references afterwards remains.

**Test.** `alter_column_that_widens_a_key_scans_its_children_once` failed before.

**Limit.** Any other change of a referenced key's type still scans the children for each row, unless they have an index.
