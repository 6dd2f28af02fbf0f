# ALTER COLUMN damaged full-text indexes and keys

Found by an independent model tester of the clients. Its scripts were lost.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An FTS index kept `007` after its content became `7` | The conversion fires no triggers | It fails if a value's text changes, and a virtual table or a trigger that names one mentions the column, or a cascade has run | `alter_column_changes_no_text_of_a_full_text_index` |
| A table `WITHOUT ROWID` had the key 2^53 twice | A `REAL` column rounds 2^53 + 1 when it is read, so the conversion did not find that row, and `quick_check` accepts it | It fails if a key is an integer that no float equals | `alter_column_rounds_no_key_without_rowid` |

Firing the triggers would also run those that audit or set timestamps, and `old` would already have the new type.
A database with a virtual table pays two more scans of the column.

The second case was the only difference in 784 successful alterations of types and collations, each compared with a copy into a new table.

## Indirect content

An independent model tester of the upgrade corrupted an index through `fts4(content=t)` without a column list, a view, and a generated column. The guard had searched the
virtual table's definition for the column's name. It also refused a conversion to `REAL` of a column that a trigger copies to an R-Tree, which stores numbers.

Now the guard asks each full-text table: a query of one with external content returns what a rebuild would index, so a digest of that text must not change. This needs no knowledge of
the definition, and covers temporary tables. Other virtual tables are ignored. A trigger cannot be asked, so there the guard still follows names, now from each column whose text has changed
through any chain of views and their triggers. It does not notice a trigger that indexes only the type of a value whose text is unchanged, as with `typeof`.

The tests are `alter_column_changes_no_text_that_a_full_text_index_reads_indirectly` and `alter_column_converts_values_that_no_full_text_index_reads`. Both failed before.
The cost is two scans of the table, and of the content of each full-text table that has options.
