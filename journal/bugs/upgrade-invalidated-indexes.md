# Corrections of SQLite invalidated indexes of 0.5.0

**Found by** an independent model tester of [those corrections](../sqlite-wrong-answers.md#after-050), before their release.

## A full-text index of -0.0

- **How it showed.** An external-content index of a virtual `INTEGER` column that was -0.0 failed `integrity-check` after the upgrade, also after its row was deleted.
- **Cause.** The column became 0 unless a B-tree index depended on it.
- **Fix.** It also stays a float in any database with a full-text index, since a view or a trigger can connect that index to any table.
- **Test.** `full_text_index_of_a_virtual_column_keeps_the_tokens_of_negative_zero`.
- **Cost.** Those databases keep the defect. Compiling a read of such a column searches the schema's tables.

## A comparison with a text that has a NUL after its digits

- **How it showed.** An index whose expression, condition or virtual column compared such a text with a numeric column missed the row, and a row could fail its `CHECK`.
- **Cause.** `'12' || char(0) || 'x'` had equalled 12, and no longer did.
- **Fix.** The correction is undone. Keeping the old comparison alone would disagree with an index seek of the stored text. Keeping it only in indexes would disagree with the query that a partial index serves.
- **Test.** `comparison_of_a_number_with_a_text_with_a_nul_keeps_its_index_key`.
- **Cost.** A numeric column again stores only the number of such a text, as in 0.5.0. The expected failure is `numeric_column_keeps_a_text_with_a_nul_after_its_digits`.
