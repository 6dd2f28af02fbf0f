# Exports that could not be imported

**Found by** an independent model tester of the data tools. Three more schemas were listed in `review.md`.

**Symptom.** After `ADD country TEXT AS (profile ->> 'country')` on a table with an empty `profile`, both exports succeeded and both imports failed with "malformed JSON".

| Database | Cause | Fix |
|---|---|---|
| That one, as a file | An error of the column inside `integrity_check` counted as damage | After such an error the check runs again without the virtual columns that no index needs. A patch of SQLite allows that on a read-only file |
| That one, as a dump | `INSERT` evaluates every generated column | The table gets its rows under a definition without the failing columns' expressions. `writable_schema` then restores its text |
| A `CHECK` or a generated column with an unknown function, from a file (a twin) | `CREATE TABLE` refuses it | The same. Stored columns are ordinary ones meanwhile, and keep their values |
| A row with two texts of 16 MiB of newlines | Each text decided alone whether to escape, which takes several copies | The texts of a row above 4 MiB are hexadecimal |
| A row above 32 MiB, from a file (a twin) | No statement can insert it | The dump fails and names the row's size. The file export works |
| A table named `pragma_table_info` | It hid the function | The dump calls `temp.pragma_table_info` |
| 2,000 columns and stated rowids | The query had 2,001 columns | The rowids have a query of their own |
| An FTS4 table that is out of date | Already fixed, and tested by `files_of_older_versions_and_their_dumps_are_imported` | |

A dump's error in its first 256 KiB is now the response, where it used to close the connection.

**Cost.** A dump reads a table once more for each virtual column.

**Tests.** `both_exports_of_tables_with_failing_or_stale_expressions_are_imported`, which also requires that damage beside such a column is refused;
the seeded `table_with_a_failing_column_restores_exactly`; `dump_restores_whatever_sql_has_stored`; `dump_keeps_rowids_and_sequences`; `row_that_could_not_be_restored_fails_the_dump`.

## Twins that a second tester found

| Database | Cause | Fix |
|---|---|---|
| A `STRICT` table with a failing column | The substitute definition had no type | It has `ANY` |
| An unknown collation beside an unknown function | The first error hid the second | Either selects the substitute |
| A row within 30 bytes of 32 MiB | The record's header was not counted | It is, and the dump fails |
| A virtual column whose name is not UTF-8, a regression | The search for failing columns decoded its name | It skips that column |

`table_with_a_virtual_column_whose_name_is_not_utf8_is_dumped`, `dump_restores_failing_expressions_beside_types_and_collations` and `row_that_exceeds_the_limit_by_its_header_fails_the_dump` failed before.

## `case_sensitive_like`

A unique partial index with `LIKE` can be filled under that pragma with rows that violate it under the default. In 0.4.0 neither export could be imported. A file with such an index may now pass its check under
either setting. A dump creates the index first, and inserts the rows under the pragma, which costs up to two checks of that table.
The tests are `dump_restores_a_unique_index_that_was_filled_under_case_sensitive_like` and `unique_index_that_was_filled_under_case_sensitive_like_is_imported`.

Indexes that were filled under both settings have [their own entry](mixed-like-indexes.md).
