# A failed R-Tree write left a read transaction in its connection

Found by an independent model tester of the SQL engine.

## How it showed

An `INSERT` wrote an R-Tree through a trigger, and then failed a constraint. Later inserts into other tables were
acknowledged and overwrote pages in use: with four autocommit clients, 30 of 2,128 rows were lost in 10 s. A stream that
kept its connection, because of a connection pragma, missed later commits.

## Cause

An R-Tree keeps a blob handle during a write transaction. `sqlite3RollbackAll` rolls back the b-tree first, and keeps a
read transaction for that handle. Then it closes the handle, which ends no transaction while the failing statement is
active. The connection was in autocommit mode, so the engine pooled it and gave it a newer snapshot. Its pager still had
its lock, so it validated no cached page, and committed from the old page count and freelist.

## Fix

| Step | Where |
|---|---|
| The end of each statement ends a read transaction that nothing uses | `flotilla_end_implicit_transaction` |
| A connection is pooled only if SQLite reports no transaction, active statement or blob handle. Replays use the same check, and dry runs never pool | `Connection::get_reuse` |
| A snapshot cannot be replaced under a transaction or a handle. A connection that keeps one in autocommit mode is closed with its request | `Connection::set_snapshot` |
| A commit must continue the change counter of the state that it is applied to, or its request fails. SQLite derives that counter from the pager's own copy of page 1, so the check does not depend on the steps above | `PageFile::check_base_version` |

It adds no I/O and changes no format.

## Twins

| Candidate | Result |
|---|---|
| FTS5's cached index structure | Outdated in integrity checks: [full-text-integrity-check.md](full-text-integrity-check.md). Queries and writes validate it |
| Blob handles of FTS3 and FTS5, after errors with an open cursor | The differential test shows no difference |
| Vector search | Its statements end with their cursor, and it caches nothing |
| A connection that returns to an older snapshot | SQLite compares the change counter for equality, so it drops its pages and FTS5 its structure. The differential test covers it |

## Tests

`virtual_tables.rs` in the engine's tests has both failures, and `page_file.rs` the refusal of a commit.
`concurrent_streams_match_plain_sqlite` runs five streams of one database against plain SQLite, with failing statements on every
kind of virtual table. It fails without the fix. The earlier differential tests had one writing stream, and did not find it.
