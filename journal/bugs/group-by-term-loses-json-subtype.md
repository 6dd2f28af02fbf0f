# An indexed virtual JSON column was a string as a GROUP BY term

**Found by** an independent model tester of the fixes after 0.4.0.

**How it showed.** `json_object('tags', tags) ... GROUP BY tags` quoted `tags` if the query needed a sort and scanned an index with that column. 0.3.0 and 0.4.0 also quote it without the index.

**Cause.** [The earlier fix](json-in-schema-expressions.md) flagged the column's first reference as needing its subtype, but the sorter evaluates the `GROUP BY` term.

**Fix.** That term gets the flag too.

**Test.** `indexed_virtual_column_is_json_as_a_sorted_group_by_term` failed before.

**Cost**, not measured: a row lookup for each index entry of such a query.
