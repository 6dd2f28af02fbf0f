# More statements ignored the timeout

An independent model tester of the clients reported four, but its scripts were lost. A sweep of 62 statements with large arguments, over the
JSON, text, date, FTS and R-Tree functions and a node with a timeout of 3 s, found six that had not ended after 7 s.

| Statement | Loop |
|---|---|
| A JSON path whose label has many escaped line ends | Each comparison of a label skips them again |
| `json_patch` with such a label | The same |
| An FTS3 query of punctuation and parentheses | The parser tokenizes the rest of the query for each token |
| `matchinfo` with a long format | Each letter reads all positions of the row |
| `highlight` on a table with `detail=none`, for a query of many terms | Each token of the row is compared with each term |
| An insert into an FTS4 table with thousands of `prefix` values | Each token visits each index |

Each loop now charges its work, like the others in `patches.rs`. `loops_of_json_labels_and_full_text_tables_stop_at_the_timeout` tests all six.
The sweep cannot show that none remains. Queries with thousands of FTS terms still ended over a second late on a busy machine.
