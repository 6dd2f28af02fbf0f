# A database at its size limit can refuse a `DELETE` (open)

**Found by** an independent model tester of the operator's tools. 0.3.0 has it too.

**How it showed.** `DELETE` from an FTS5 table got `SQLITE_FULL`. `DROP TABLE` worked.

**Cause.** FTS5 appends deletion markers, and frees pages only in a later merge. The limit refuses all growth.

**Options,** of which none was built. An exemption for `DELETE` lets its triggers insert without a limit, and misses the markers that FTS5 writes at the `COMMIT`. A fixed allowance only moves the limit.

Any exemption would also weaken the promise that growth past the limit fails.

**Tried.** With FTS5's `secure-delete` option, which edits pages in place, the test's `DELETE` succeeded on a real node. It also raised the table's format from version 4 to 5,
so the server cannot choose it for an application whose exports older versions of SQLite may read.

**Test.** `known_issue_full_database_can_delete_full_text_rows` is expected to fail.
