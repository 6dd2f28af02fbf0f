# ALTER COLUMN scans unrelated full-text tables

**Found by** an independent model tester of the fixes. 0.3.0 does not have it.

**How it showed.** Beside a full-text table with 16 million rows of content, `ALTER COLUMN` of an empty table failed with `STATEMENT_TIMEOUT`.
A content view with `random()` made it refuse a column that the view does not read.

**Cause.** `FullTextGuard` compares the content of each full-text table that has options, before and after the conversion.

**Fix, in part.** An empty table has no value to convert, so it gets no guard. `alter_column_of_an_empty_table_scans_no_full_text_table` failed before.

**Open** for a table with rows. The statement fails without effect; copying the rows to a new table avoids it. The first scan precedes the schema's edit, so skipping it
needs the new affinity and collation in advance, or the content's dependencies. A mistake in either leaves an outdated index, and neither was tried in the remaining time.
The expected failure is `alter_column_scans_no_unrelated_full_text_table`.
