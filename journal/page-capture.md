# Page capture

## Problem

A commit must reach the log as the pages that it changed, exactly, while readers keep a snapshot and the
next writer starts before the upload ends. SQLite has no interface for that, so a VFS has to infer it.

## Options

A prototype before this code compared three methods (CPU µs per commit, median of 7, one insert with two
indexes; SQLite 3.55, 6 shared vCPUs):

| Method | µs | Why not |
|---|---|---|
| **`journal_mode=MEMORY`, commit at `COMMIT_PHASETWO`** | 34 | Chosen |
| Batch atomic write | 30 | A cache spill bypasses the batch, so the first method is needed anyway |
| WAL in memory | 28 | A commit is visible before it is durable, and readers grew one WAL to 85 MiB |

The differences were within noise, so behavior decided. `xSync` is no commit point: it fires on a spilled
rollback, and before a commit's truncation. The `sqlite-vfs` and `sqlite-plugin` crates hide PHASETWO, hence
raw FFI. Tailing a WAL file, as Litestream does, needs files per database and sees a commit only after
SQLite has reported it.

## Design

`PageFile` has three levels: an immutable snapshot, the pages that this request has committed, and the pages
of the open transaction. PHASETWO merges the third into the second, and an unlock discards the third.

**One publication per request.** The merged pages go to the node together with the finished response. A
request is then atomic across a crash, and a refused one can run again on the next owner. The cost is that
the write lock is held to the end of the request. It also made errors simpler: a limit that is noticed late,
such as the number of streams, still refuses the request without effect.

**The VFS never blocks on a lock.** The engine classifies the SQL text and takes the lock asynchronously
before the blocking job, so `BEGIN DEFERRED; SELECT; UPDATE` in one request cannot be stale. If the text
hides a write, as `SELECT * FROM pragma_optimize` does, `xLock` returns `SQLITE_BUSY`, and the engine blocks
for the lock and repeats the statement.

**Pooled connections.** `cargo run --release -p flotilla-engine --example commit_cost`, three alternating
runs on a 32-core AMD EPYC at a load average of 70 to 85, so the ranges are wide. Process CPU includes JSON,
base64, the thread handoff and the in-memory volume, but no log.

| CPU µs per commit | Pool | `connection_pool_bytes = 0` |
|---|---|---|
| 4 KiB insert, 2,000 databases | 65, 70, 85 | 100, 130, 113 |
| 12 inserts of 384 bytes, 2,000 databases | 99, 104, 124 | 140, 201, 193 |
| 4 KiB insert, one database | 116, 119, 142 | 130, 191, 188 |
| The same, in commits/s | 9,753, 9,187, 6,630 | 8,343, 4,865, 5,113 |

A connection costs 144 to 160 KiB. This schema has one table; opening costs more with each. A 10 MB import
of 2,200 statements takes 23 to 48 ms of CPU. An earlier single run gave 45 µs and 19,300 commits/s for one
database, so most of its cost is probably the two thread wake-ups between writers. Handing the lock
directly to the next job would save one. That is untried.

## What a pooled connection remembers

Readers use the durable snapshot and writers the latest, so a connection moves backward as well as forward.
Every cache in it was a possible wrong answer:

| Cache | Failure | Remedy |
|---|---|---|
| Pages, after a refused commit | The next commit reuses its change counter | Drop the connection |
| Pages, after reading an empty snapshot | `SQLITE_NOTADB`: an empty file has no change counter, so a zeroed first page passed as valid. The simulator found it | Empty the page cache |
| Schema | SQLite checks its cookie only when a statement runs, so `describe` and compile errors could show a column that is not durable | Compare the cookie for each snapshot |
| FTS5's index structure | `PRAGMA integrity_check` reported a checksum mismatch after another connection's commit. It appeared in the out-of-memory test, and first looked like a swallowed allocation failure | Reload the schema before the check, except in a write transaction |
| `changes()`, `total_changes()` | SQLite cannot reset them | Replace the functions |
| Planner statistics | `ANALYZE` does not change the cookie | None: only plans differ |

Two more cases would report an error for a write that took effect. SQLite calls the progress handler once
more after a commit, so the handler ignores a halted statement. Resetting an `INSERT ... RETURNING` whose
rows exceed the response commits it, so the engine interrupts it instead.

SQLite also skips writing pages that it allocates and frees in one transaction, and the lock-byte page. The
overlay fills such holes with zeros.

## Lost transactions

The first version answered a lost transaction with one error and a null baton, as the study of the clients
had recommended. With real clients that was wrong: Rust's `commit()` sends nothing without a baton and
returned `Ok`, and the Python and serverless clients ran the remaining statements in autocommit mode. Now the
stream continues as aborted until `ROLLBACK`, and refusals inside a transaction have status 200.

## Evidence

`crates/differential` generates seeded SQL with schema changes, savepoints, large rollbacks, FTS5, VACUUM and
auto_vacuum, and compares each result with plain SQLite: in the engine's tests at three page sizes, and on a
cluster across snapshots, evictions and takeovers. It has found no difference.
