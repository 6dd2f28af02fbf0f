# Wrong answers of SQLite 3.55.0

**Found by** an independent model tester of the engine, who replayed cases from SQLite's history after that release on a node. Its ten are marked with *. The others are twins from the same history.
0.3.0 has the same SQLite, and no newer `libsqlite3-sys` exists.

`build/corrections.rs` has each cause beside its patch. Where it was cheap, the patch removes the optimization.

| How it showed | Fix |
|---|---|
| * `min` with `IN` missed the minimum after `ANALYZE` | An index is searched for each value, instead of scanned between them |
| * `max` of a sorted CTE that is used twice returned another row | The planner relies only on the order of a coroutine |
| * `count(DISTINCT a) FILTER (...)` was too low after `ANALYZE` | No row is skipped |
| * A window with `FILTER` and `ROWS BETWEEN n FOLLOWING` omitted rows | Rows are counted, not calls |
| * `SQLITE_CORRUPT` from an `UPDATE` of a self-referencing table with an index on an expression | A table that is both child and parent rewrites its entries |
| * `INSERT ... SELECT *` between tables `WITHOUT ROWID` with swapped keys stored a corrupt index | It copies values, not records |
| * `UPDATE OR REPLACE` stored a duplicate if a trigger kept the old row | The second check reports the conflict |
| * FTS5 with a `pgsz` of 65,536 stored a corrupt index | New pages have about 32 KiB at most |
| `OR` beside a subquery column of a view lost rows | The condition is searched for subqueries |
| A window function beside an integer constant in `GROUP BY` gave an error or other groups | The constant is replaced |
| `(a, b) IN` lost rows of `EXCEPT VALUES` and of `DISTINCT` | The first is not reduced to the index's columns, and the second loses `DISTINCT` |
| `OR` before a `RIGHT JOIN`, or a condition on `EXCEPT` with mixed affinities, added rows | Only an `OR` of the table's own `ON` uses indexes, and the condition is not copied into the right term |
| A scalar compound with `DISTINCT` returned a row that `OFFSET` skips | It has a separate result register |
| A collation or an affinity was lost: in `ORDER BY` beside `IN`, an indexed argument of an aggregate, a correlated subquery in `FROM`, and a trigger's `UNION` | One patch each |
| An `UPDATE` through a partial index ignored a trigger's change | A write reads the column |
| `INSERT ... RETURNING rowid` on a virtual table returned -1 | It runs after the insert |
| Invalid memory accesses: an R-Tree with a comment in its arguments, `fts5vocab` in a join that writes its table, `fts5vocab` or an auxiliary function with a forged cursor id, FTS5 tables that are each other's content, and `json_each` in a `RIGHT JOIN` | One patch each |

**Tests.** The engine's `sqlite_defects`. Each test of a correction failed without the patches.

SQLite's own tests of the affected areas, 282,000 cases, ran once with assertions on, with and without the corrections, before these were [narrowed](bugs/sqlite-correction-regressions.md). 19 differ: 6 expect a removed plan,
12 an error from a trigger on a shadow table, and one another error message for a corrupt table.

**Cost**, not measured: a seek for each value of `IN`, and a sort of a materialized subquery that was already sorted. An index that is already wrong needs `REINDEX`.

## After 0.4.0

Earlier patches of these [changed stored values](bugs/sqlite-correction-regressions.md), or were incomplete. Each test failed before. JSON has [its own entry](bugs/json-in-schema-expressions.md).

| How it showed | Fix |
|---|---|
| * `-0.0` stayed a float in an `INTEGER` column, and a `STRICT` table refused it | `INSERT`, `UPDATE` and `CREATE TABLE AS` convert an assigned value before any key is computed. A stored one stays |
| `CREATE TABLE AS` with `CAST` in a compound stored floats that the next `UPDATE` made integers | The column is `REAL` if all terms are. If the first is not, it is `NUM` and converts at once |
| `USING` and `*` read the first table's column of a parenthesized `FULL` or `RIGHT` join of three tables | The merged column precedes that column. SQLite's later fix would reorder `*` in other joins too |
| `RETURNING id` was NULL for a generated id of an R-Tree, like `docid` of FTS4 | It reads a copy of the row that has the id |
| An `INSERT` into an FTS5 table from its `fts5vocab` read its own rows, or failed in a self-join | It first collects its rows. `vocabulary_is_scanned_repeatedly_while_its_table_is_written` had expected the former. It no longer reaches the flush before a repeated scan, which `repeated_vocabulary_scan_flushes_pending_terms` now tests |
| A virtual JSON column was a string in a query with a window function | The window's table gets a column for its subtype. Of 7,200 random window queries, 4,034 differed from the query without a window, and now none does. A first version marked references only by `Expr.iAgg`, which the parser leaves uninitialized, and crashed |
| `-0.0` stayed a float if it was a text, or a default that `REPLACE` put in place of NULL | Both are converted like other assigned values. `negative_zero_keeps_its_index_key` now stores its float through `ADD COLUMN` |

## Open

`sqlite_defects/known_issues.rs` has the expected failures.

| Defect | Why it stays |
|---|---|
| `-0.0` stays a float in a generated `INTEGER` column, and in the default of an added column for its older rows | Every release must compute the same index keys from a stored row. A patch converted the generated value, and an index of 0.4.0 on its text then missed the row |
| A numeric column stores a text with a NUL after its digits as that number. An independent model tester of the operator's tools found it | A patch kept the text, and an index of 0.4.0 on such a virtual column then missed the row |
| `CREATE TABLE AS` with `CAST(... AS REAL)` in only some terms of a compound, or in a compound subquery, stores whole floats that an `UPDATE` makes integers | A column without a type [changed comparisons](bugs/untyped-column-from-a-compound.md). `REAL` and `NUM` each change values |
| A virtual JSON column that is read through a view is a string in a query with a window function. An independent model tester of the fixes found it | The correction requires `COLFLAG_VIRTUAL`, which a view's column lacks. No further patch was tried, since earlier ones caused regressions |
| `start of day` ignores the zone of a time without a date | Its patch changed index keys. Correcting only queries would make an answer depend on its index |

SQLite's history has further fixes that were not tried here: for deliberately corrupt files, and for sorts of over 120 indexed expressions, which did not reproduce.
An upgrade to the next release of SQLite should bring them.
