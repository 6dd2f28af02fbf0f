# An import kept full-text indexes with another version's tokens of floats

**Found by** an independent model tester of the operator's tools. 0.3.0 and 0.4.0 have it.

**How it showed.** A file or dump of SQLite 3.40 indexed `4.35 - 3.1` in an FTS4 table, or in an FTS5 table with external content. After an `UPDATE`, a search still found the row. After a `DELETE`, it failed with `SQLITE_CORRUPT`.

**Cause.** That version converts floats to 15 digits and ours to 17, so a deletion removed other tokens than the insertion had added. Only a failed integrity check started a rebuild, and the check omits these tables.

**Fix.** An import scans them for floats. A table that has one is rebuilt if its own strict check fails, but passes with 15 digits. So an index that differs from its content by design stays as it is.

**Test.** The cases `fts4`, `fts4-external`, `fts5-external` and `subset` of `both_exports_of_tables_with_failing_or_stale_expressions_are_imported`. It failed before.

**Cost.** One more scan of these tables. With a float, the file is also checked and uploaded twice.

An independent model tester of the fix found that 3.40 rounds 0.27% of microsecond timestamps differently even at 15 digits. So a table with its own content is now rebuilt after any mismatch (`fts4-rounding`).
The rebuild can pass the limits on memory, with a document of 11 MB, and on size. Those imports are now refused, as those of FTS3 and FTS5 tables were.
The first tester's script still fails: it expects a search for the old text of an unchanged float to match, which no index that agrees with this version's deletions can do.

After 0.5.0, a float that a view or a virtual column has converted to a text is found too: external content without a float is hashed under both precisions, which costs two more scans.
`restored_index_of_external_content_has_the_tokens_of_its_floats` failed before.

**Open.** With external content, a differently rounded float prevents the rebuild: 3.40 gives `1700000000.000175` the text `1700000000.00017`, and this version `1700000000.00018` at 15 digits. A rebuild after any mismatch would fill an index that is partial by design.
A contentless table has nothing to compare. `restored_index_of_external_content_has_the_tokens_of_a_differently_rounded_float` is expected to fail.
