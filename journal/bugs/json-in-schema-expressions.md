# JSON functions corrupted indexes and changed stored columns

**Found by** independent model testers of the engine and of queries. SQLite 3.55.0, 0.3.0 and 0.4.0 have it.

**Cause.** A new value carries two things that its row does not store: the subtype of a JSON function's result, and the cached JSONB of the edit that produced it.
So an expression gave one result during the write, and another afterwards. [The first patches](sqlite-correction-regressions.md) removed both everywhere, which changed valid keys and stored values.

| How it showed | Fix in `schema_expressions.c` and `corrections.rs` |
|---|---|
| An index on `json_array(doc)`, or on such a virtual column, lacked a row | An index key, an index's condition and a virtual column read copies of the new values, without subtypes. Stored columns, `CHECK` and triggers keep them |
| An index on `jsonb(doc)` lacked a row after `json_set` | Such an expression uses only its own cached edits. It recomputes the virtual columns that it reads, as it does for a stored row |
| An `UPDATE` of another column turned a stored column's array into a string, and left its index entry | A stored column is recomputed only if an input is assigned |
| A virtual column was JSON inside `json_object`, but a string if an index supplied it | It is computed wherever a function reads its subtype |

A new row now gets the key that every release computes from the stored row. So a valid index stays valid, and a corrupt one needs `REINDEX`.

**Tests.** `sqlite_defects/schema_expressions.rs`. All but one, which checks unchanged behaviour, failed before.

**Cost**, not measured: one more parse of an edited document for an index with `jsonb` or an edit, and a row lookup for an indexed virtual column inside `json_object` and its relatives.

## Twins

An independent model tester of these fixes found the last three.

| How it showed | Fix | Test |
|---|---|---|
| A virtual JSON column was a string after the sort of `GROUP BY` | The sorter's record has one more field for the subtype of each virtual column | `grouped_virtual_column_is_json_with_and_without_an_index` |
| An indexed one was a string through a view, or in an aggregate that it sorts | The expression that replaces the argument inherits its flag | `indexed_virtual_column_is_json_in_a_subquery_and_a_sorted_aggregate` |
| `UPDATE OR REPLACE` of another column changed a stored column, but not its index | The pass after the defaults of `NOT NULL` also keeps unaffected columns | `update_or_replace_keeps_a_stored_column_whose_inputs_are_unchanged` |
| A regression: in an `UPDATE`, an unchanged stored column became a string inside another | It is computed again, and takes only the subtype of an equal result | `unchanged_stored_column_is_json_in_another_column_and_in_a_trigger` |
