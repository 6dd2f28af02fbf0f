# Gaps in ALTER COLUMN's check of stored columns

**Found by** an independent model tester of the engine, in [that check](alter-column-changes-stored-columns.md). 0.4.1 has the first two, and accepts the third statement.

| How it shows | Cause | Fix | Test |
|---|---|---|---|
| A stored integer 1 became the text `1` | The digest had only the text | It also has the type | `alter_column_keeps_the_type_of_a_stored_value` failed before |
| Converting a parent's key turns the JSON array in a child's stored column into a string | The cascade recomputes the column, as any update does, and only the altered table is checked | Open, and not tried. A child's key may rightly change, so its digest cannot be compared | `alter_column_keeps_the_stored_column_of_a_child` is expected to fail |
| The statement always fails if a temporary trigger changes a stored column | The check cannot tell who made the change | Open. Skipping the check would allow silent changes again. The error now advises to drop the trigger | `alter_column_lets_a_temporary_trigger_change_a_stored_column` is expected to fail |
