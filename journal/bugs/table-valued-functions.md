# Wrong answers of table-valued functions

**Found by** an independent model tester of the engine. 0.3.0 and 0.4.0 have all three.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A `FULL JOIN` lost the unmatched rows of `vector_top_k` | Each text key became rowid 0, and SQLite records matches by rowid | A key that is no integer gets a rowid from its position | `full_join_keeps_the_nearest_rows_with_text_keys` |
| `INSERT ... SELECT` found its own new rows through `vector_top_k` | SQLite does not see the nested query | The rows are collected first | `insert_does_not_search_its_own_rows` |
| `stop` and `step` of `generate_series` were NULL by default | Only passed arguments were returned | They have the defaults | `series_has_its_defaults_in_its_hidden_columns` |
