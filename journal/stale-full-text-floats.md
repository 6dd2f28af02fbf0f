# An import kept full-text indexes with another version's tokens of floats

**Found by** an independent model tester of the operator's tools. 0.3.0 and 0.4.0 have it.

**How it showed.** A file or dump of SQLite 3.40 indexed `4.35 - 3.1` in an FTS4 table, or in an FTS5 table with external content. After an `UPDATE`, a search still found the row. After a `DELETE`, it failed with `SQLITE_CORRUPT`.

**Cause.** That version converts floats to 15 digits and ours to 17, so a deletion removed other tokens than the insertion had added. Only a failed integrity check started a rebuild, and the check omits these tables.

**Fix.** An import scans them for floats. A table that has one is rebuilt if its own strict check fails, but passes with 15 digits. So an index that differs from its content by design stays as it is.

**Test.** The cases `fts4`, `fts4-external`, `fts5-external` and `subset` of `both_exports_of_tables_with_failing_or_stale_expressions_are_imported`. It failed before.

**Cost.** One more scan of these tables. With a float, the file is also checked and uploaded twice.

**Twins.** Nothing shows which text a contentless or deliberately partial index was given. The manual says to fill those again.
