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

## After 0.5.0

Five defects had remained, and commit 41f2eb57 had deleted their expected failures. Each was compared with SQLite's trunk of 2027-01-02.

| Defect | SQLite's trunk | Here |
|---|---|---|
| A view's virtual JSON column was a string beside a window function | 6983525cf6 makes it a string without the window too. 68e375825d keeps the subtypes of aggregates | Corrected. The window's table also gets a subtype for a column of a view, a subquery or a virtual table, an aggregate and another window function. Following the trunk would change queries without a window |
| `CREATE TABLE AS` of a compound stored whole floats that an `UPDATE` made integers | 7dbbf7021b converts them at once. 7113a0429a declares `REAL` if all terms are | Corrected, with the same results. So 3.0 beside a term of integers is stored as 3, as its type `NUM` says. [No type](bugs/untyped-column-from-a-compound.md) had changed comparisons, and `REAL` had rounded integers |
| A numeric column discarded the text after a NUL. 3.40 keeps it | No fix found in its log | Open. Commit 9bcdea94 corrected stored values and comparisons, which [invalidated indexes](bugs/upgrade-invalidated-indexes.md) and was undone. An earlier patch had also changed virtual columns, whose indexes then missed the row |
| `-0.0` stayed a float in a generated `INTEGER` column, and a `STRICT` table refused it | 002a9ab0b6 converts it everywhere | Corrected, unless the column is virtual and an index evaluates a virtual column, or the database has a [full-text index](bugs/upgrade-invalidated-indexes.md). An index on the column itself stays valid, since 0 and -0.0 are equal keys |
| `start of day` ignores the zone of a time without a date | 38a4bb5154 applies the zone first | Open |

**Tests.** `sqlite_defects/affinity.rs` and `window_keeps_the_json_subtypes_of_views_aggregates_and_json_each` failed before, except the two that guard old keys.
Of 6,000 random queries, 3,165 differed from the query without a window, and now none does. A first version left 493: it omitted `max` of a JSON column, and added a subtype to an outer query's aggregate in a subquery.

564 files of SQLite's own tests, with 265,000 cases, ran with assertions on all our patches, with and without these corrections and those of [the counters](bugs/virtual-tables-overwrite-counters.md) and
[bulk statements](bugs/bulk-statements-out-of-memory.md). The same 75 cases fail in both builds, and no other.


**Cost.** Up to one opcode for each read of a virtual integer column.

## Open

`sqlite_defects/known_issues.rs` has the expected failures. Each release must compute the same index keys from a stored row.

| Defect | Why it stays |
|---|---|
| `start of day` ignores the zone of a time without a date | The correction is one line. With it, an index of 0.5.0 on `date(a, 'start of day')` missed the row that a scan found, and `integrity_check` failed. Correcting only queries would make a constant differ from the equal indexed value. The wrong result is only a day of the placeholder date 2000-01-01 |
| `-0.0` stays a float in a virtual column beside an index that evaluates one, and in the default of an added column for its older rows | A patch converted it, and an index of 0.4.0 on its text then missed the row. So creating such an index brings the float back |
| A numeric column stops at a NUL. An independent model tester of the operator's tools found it | Any index on a virtual column has the number, and a `STRICT` table could no longer read the row. Correcting only stored columns changes comparisons, which keys and `CHECK`s contain |
| A virtual JSON column of a subquery with `ORDER BY` and `LIMIT` is JSON beside a window function, and a string without one. In 0.5.0 it was a string in both | Found late by a tester of the correction for windows, and no fix was tried. No stored data depends on it |

A full correction has to rebuild those indexes once, and to record that in each database. SQLite's file has no field for it but the header's reserved bytes, which must be zero.
The next upgrade of SQLite brings two of these changes, and will need that mechanism.

SQLite's history has further fixes that were not tried here: for deliberately corrupt files, and for sorts of over 120 indexed expressions, which did not reproduce.
An upgrade to the next release of SQLite should bring them.
