# Wrong counters and small wrong answers

Found by independent model testers of the SQL engine. Each repeats in its test, which fails without the fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A `REPLACE` that deleted 2 rows had `rows_written` 1 | The counter was `total_changes`, which omits those rows | Each conflict that `REPLACE` resolves counts. A table `WITHOUT ROWID` with no index now looks for the old row, which costs a search | `rows_written_includes_the_rows_that_replace_deletes` |
| An FTS5 query of 1,000 rows had `rows_read` 5 | Only b-tree cursors counted, here those of the shadow tables | The rows of FTS and R-Tree tables count too | `rows_read_includes_the_rows_of_virtual_tables` |
| `top` was empty while an idle transaction blocked writers | It observed only statements | It lists that transaction like a statement, so the peer message keeps its fields | `idle_transaction_that_blocks_a_writer_is_reported` |
| `pragma_journal_mode` returned `memory`, and the statement `wal` | The engine rewrote only the statement | SQLite's opcode returns `wal` on a served connection | `journal_mode_is_wal_in_every_form` |
| `ALTER COLUMN` accepted an unknown collation and `DEFAULT (?)` | It validated the text by parsing the stored schema, where SQLite tolerates both | It checks the definition's collations, and refuses parameters | `alter_column_refuses_parameters_and_unknown_collations` |
