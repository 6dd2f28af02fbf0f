# Corrections of SQLite invalidated indexes of 0.5.0

**Found by** an independent model tester of [those corrections](../sqlite-wrong-answers.md#after-050), before their release.

## A full-text index of -0.0

- **How it showed.** An external-content index of a virtual `INTEGER` column that was -0.0 failed `integrity-check` after the upgrade, also after its row was deleted.
- **Cause.** The column became 0 unless a B-tree index depended on it.
- **Fix.** It also stays a float in any database with a full-text index, since a view or a trigger can connect that index to any table.
- **Test.** `full_text_index_of_a_virtual_column_keeps_the_tokens_of_negative_zero`.
- **Cost.** Those databases keep the defect. Compiling a read of such a column searches the schema's tables.

## Open: a comparison with a text that has a NUL after its digits

`'12' || char(0) || 'x'` equalled 12 in a numeric column, and no longer does. An index whose expression, condition or virtual column has that comparison needs `REINDEX`, and a row can now fail its `CHECK`.
No fix was built. The old comparison would disagree with an index seek of the stored text, which is no longer converted. Only inside indexes, it would disagree with the query that a partial index serves.
Undoing the correction would again destroy the rest of each such text on insertion, which is worse. The expected failure is `comparison_of_a_number_with_a_text_with_a_nul_keeps_its_index_key`.
