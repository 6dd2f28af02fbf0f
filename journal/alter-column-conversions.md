# ALTER COLUMN damaged full-text indexes and keys

Found by an independent model tester of the clients. Its scripts were lost.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An FTS index kept `007` after its content became `7` | The conversion fires no triggers | It fails if a value's text changes, and a virtual table or a trigger that names one mentions the column, or a cascade has run | `alter_column_changes_no_text_of_a_full_text_index` |
| A table `WITHOUT ROWID` had the key 2^53 twice | A `REAL` column rounds 2^53 + 1 when it is read, so the conversion did not find that row, and `quick_check` accepts it | It fails if a key is an integer that no float equals | `alter_column_rounds_no_key_without_rowid` |

Firing the triggers would also run those that audit or set timestamps, and `old` would already have the new type.
A database with a virtual table pays two more scans of the column.

The second case was the only difference in 784 successful alterations of types and collations, each compared with a copy into a new table.
