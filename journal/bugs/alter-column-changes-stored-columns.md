# ALTER COLUMN changed a stored JSON column

**Found by** an independent model tester of the engine. 0.3.0 and 0.4.0 have it too.

**How it showed.** Adding `NOT NULL` to `tags` turned the array in a stored `json_object('tags', tags)` into a string.

**Cause.** The alteration assigns the column to itself, which recomputes the stored columns that depend on it. The row does not store [the subtype](json-in-schema-expressions.md) that the first result had used.

**Fix.** The statement fails if that assignment, under the old definition, changes the text of a stored column. The error names the `UPDATE` that accepts the change.
Keeping the old values was not built: a new type or collation must recompute them.

**Test.** `alter_column_changes_no_stored_column_whose_inputs_are_unchanged` failed before.

**Cost.** Two more scans of a table with stored columns. The statement also fails if a temporary trigger changes one. SQLite's own `SET NOT NULL` is not affected.
