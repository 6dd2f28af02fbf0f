# Regressions from the corrections of SQLite

**Found by** an independent model tester of queries, who compared the [corrections](../sqlite-wrong-answers.md) with 0.3.0. No release had them.

**Cause.** Some patches removed more of an optimization than the defect required. Others changed a value that an index or a row stores, which no patch may do:
a database moves between nodes of both releases.

| How it showed | Fix |
|---|---|
| An index of 0.3.0 missed rows with `-0.0`, or with a time that has a zone and no date | Both patches are undone |
| Twin: `jsonb` of the result of a JSON edit had other bytes | Undone |
| A stored `json_object('tags', tags)` had a string instead of an array | Undone |
| `CREATE TABLE AS` with a `CAST` to `REAL` in a compound rounded integers | Undone |
| A lookup in a `UNION` view with a NULL or a literal scanned its tables | Only the right term of `EXCEPT` omits a condition, and only one that reads a column of mixed affinities |
| A join on `OR` before a `FULL JOIN` was quadratic | The table's own `ON` uses indexes again |
| Each lookup in `fts5vocab` restarted a running search, or aborted an outer `fts5vocab` cursor | Only a scan flushes, and only if terms are pending |
| `RETURNING` on a full-text table returned a blob as text | The module gets copies of the values |
| `ON DELETE CASCADE` from `_rowid` or `_docsize` left orphans | [Both are exempt](foreign-key-to-shadow-table.md) |
| An FTS4 search for a rare and a common term was 50 times slower | [Tokens are deferred again](matchinfo-crash.md) |
| `json_each` copied its argument on each call | The arguments of a virtual table have their own registers |
| An older orphan failed a rebuild that changed the child's type | [Its values are compared as text](orphan-after-key-type-change.md) |

**Tests.** Each of `sqlite_defects/compatibility.rs` failed before. Narrower patches [followed 0.4.0](../sqlite-wrong-answers.md#after-040).

**Cost.** The right term of such an `EXCEPT` is read in full.
