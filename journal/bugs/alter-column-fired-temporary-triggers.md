# ALTER COLUMN fired temporary triggers

**Found by** independent model testers of the engine, as three separate failures.

**How it showed.** With a temporary trigger on the table, any older orphan failed the statement, and so did a trigger that changed a stored column. A counter that such a trigger kept rose by two for each row.

**Cause.** The statement rewrites rows with an `UPDATE`, and SQLite's switch for triggers spares temporary ones. Three special cases had been added for their writes.

**Fix.** A patch makes that switch apply to them too, and the special cases are gone. Neither SQLite's nor libSQL's `ALTER TABLE` fires a trigger.

**Tests.** `older_orphan_fails_no_alteration_of_a_table_with_a_temporary_trigger` and `alter_column_fires_no_temporary_trigger` were expected failures. The second now also checks the values.

**Cost.** None.
