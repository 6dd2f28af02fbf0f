# A dump changed rowids and omitted sequences

**Found by** an independent model tester of the data tools.

**Symptom.** A `RANDOM ROWID` table with the rowids 1, 2, 3 got random ones, so its FTS5 index found no row. The rows of `sqlite_sequence` were missing if no
`AUTOINCREMENT` table remained.

**Cause.** The dump omitted what it took to be implied: rowids that an ordinary table generates, and a table that no other needs.

**Fix.** It states the rowids of such a table. It creates `sqlite_sequence` through a table that it drops at once, before any other, so that no name collides.

**Twins.** An `INTEGER PRIMARY KEY` and a `WITHOUT ROWID` table state their keys anyway. A table with columns named `rowid`, `_rowid_` and `oid` has rowids that no SQL can read.

**Test.** `dump_keeps_rowids_and_sequences`.
