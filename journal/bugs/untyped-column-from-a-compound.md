# CREATE TABLE AS declared no type for a CAST in a compound

**Found by** an independent model tester of the fixes after 0.4.0. No release has it.

**How it showed.** `id = '5'` and joins with a `TEXT` column found no rows in such a table.

**Cause.** [A correction](../sqlite-wrong-answers.md) removed the column's type so that `UPDATE` would keep whole floats. That also removed its numeric affinity.

**Fix.** That part is undone, and the column is `NUM` as in 0.4.0.

**Tests.** `table_from_a_compound_with_a_cast_has_a_numeric_affinity`. The whole floats were [corrected later](../sqlite-wrong-answers.md#after-050).
