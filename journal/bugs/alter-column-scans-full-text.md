# ALTER COLUMN scans unrelated full-text tables

**Found by** an independent model tester of the fixes. 0.3.0 does not have it.

**How it showed.** Beside a full-text table with 16 million rows of content, `ALTER COLUMN` of an empty table failed with `STATEMENT_TIMEOUT`.
A content view with `random()` made it refuse a column that the view does not read.

**Cause.** `FullTextGuard` compares the content of each full-text table that has options, before and after the conversion.

**Fix.** An empty table has no value to convert, so it gets no guard. After 0.4.0, the guard also reads only the full-text tables whose definition mentions the table, directly or through views, indexes and children.
With a temporary trigger, which can write any table, it reads all.

**Tests.** `alter_column_of_an_empty_table_scans_no_full_text_table` and `alter_column_scans_no_unrelated_full_text_table` failed before. `alter_column_protects_the_full_text_index_of_a_child` checks the search.
