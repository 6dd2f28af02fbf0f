# A database at its size limit can refuse a `DELETE` (open)

**Found by** an independent model tester of the operator's tools. 0.3.0 has it too.

**How it showed.** `DELETE` from an FTS5 table got `SQLITE_FULL`. `DROP TABLE` worked.

**Cause.** FTS5 appends deletion markers, and frees pages only in a later merge. The limit refuses all growth.

**Options,** of which none was built. An exemption for `DELETE` lets its triggers insert without a limit, and misses the markers that FTS5 writes at the `COMMIT`. A fixed allowance only moves the limit.

**Test.** `known_issue_full_database_can_delete_full_text_rows` is expected to fail.
