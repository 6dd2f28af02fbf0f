# Import, export and fork

## Problem

A database of 1 GB must move in and out in bounded memory, atomically, from input that is not trusted,
while its owner serves other tenants and may die.

## Design

The owner knows only regions of 8 MiB: it pins a version and reads regions, or turns regions into layers
and creates the database with one log record. Everything about SQLite files and SQL happens on the node
that received the request, on a private temporary file. So a restart after a lost transfer needs no second
upload, and the owner has one code path for imports and forks.

Options that were considered and not built:

- **Executing a dump through the engine.** It would be one transaction of 1 GB in the engine's in-memory
  overlay, or many transactions with a visible half-imported database.
- **A fork that shares its parent's layers.** It would take constant time, but garbage collection is per
  shard and would need references across shards. A copy takes 2.5 s per GB.
- **Accepting a file in WAL mode without a question.** The header cannot tell whether a `-wal` file has
  commits. The command can see that file, so only it passes `checkpointed=true` by itself.
- **Opening the user's file with SQLite's backup API.** It takes the proper locks, but creates or changes
  the `-shm` file, and rolls a hot journal back in place. The command copies the files instead, and
  compares their sizes and modification times before and after.

## Measurements

All on a 32-core virtual machine at a load average of 40 to 90 from other work, so differences under about
30% are noise. The database has 950,000 rows of 1 KB and two indexes: 973 MiB, or 1.37 GB as a dump.

| Reference: `sqlite3` 3.40 on a local file | Time |
|---|---|
| `PRAGMA quick_check` | 1.0 s |
| `PRAGMA integrity_check` | 4.0 s |
| `.dump` to `/dev/null` | 2.2 s |
| Executing the dump, with the journal and syncs off | 17.3 s |

A dump import (17-18 s) is level with `sqlite3`. The largest gap is that between a file import (7 s) and
a fork (2.5 s), which upload the same regions. It is the integrity check, which already runs concurrently
with the upload. `quick_check` would save about 3 s but does not compare indexes with their tables, and a
mismatch gives wrong query results, so the full check stays.

Three builds, run alternately three times; wall time, and CPU time of the receiving node, in seconds:

| Build | File import | CPU | Dump import | CPU |
|---|---|---|---|---|
| Page cache of 16 MiB | 6.2, 6.2, 8.7 | 6.9, 6.5, 7.4 | 14.8, 14.2, 17.0 | 13.1, 13.0, 15.5 |
| With a queue of 64 chunks between the connection and the job | 7.9, 7.8, 5.6 | 7.7, 6.6, 8.2 | 13.6, 13.8, 16.0 | 14.7, 13.8, 17.6 |
| With the queue and a page cache of 64 MiB | 5.3, 7.5, 4.6 | 5.8, 6.6, 5.9 | 15.2, 16.2, 17.1 | 16.1, 13.9, 17.1 |

The guess behind the queue was that the profile's context switches came from handing over each 64 KiB
chunk. It gained nothing measurable and was removed. The larger cache stays: it saves about 1 s of CPU in
the check. The final build (64 MiB, no queue) took 7.1-7.8 s in later runs, so the gain in wall time is
unproven, and needs a quiet machine.

At 1 MB the command's own start mattered: `flotilla status` took 13-18 ms, and 8-9 ms once it stopped
loading the system's certificates for an `http` URL.

The effect of a transfer on other tenants' latency has not been measured.

## Pitfalls

- `sqlite3_complete` rescans its input, which is quadratic for a long string with many semicolons. The
  splitter is an incremental state machine instead, and the shell uses it too.
- rusqlite's authorizer hook panics on a name that is not UTF-8, which a dump can create through
  `writable_schema`, and a panic ends the node. The dump's authorizer uses the C interface.
- An import that failed early dropped its `BeginImport` request before the reply, which left a transfer on
  the owner for five minutes; eight of those block the name. Found by reading the owner's code. The request
  now outlives its job.
- `sqlite3 .dump` renumbers implicit rowids, which breaks an FTS5 table with external content. Our dump
  states rowids unless they are 1, 2, 3, ...
- SQLite ignores a `-wal` file with a damaged header without an error, so the command checks the header.
- `verify` at first followed only the manifests. Its test showed that it missed a deleted record of a sealed
  node, and then a deleted segment that only this record lists. Garbage collection reads both, so it now
  checks every node record that is listed or has a heartbeat, with all its segments.
- SQLite has no limit on its temporary files, such as those of a sort. They are bounded only by the
  timeout and by the check of the volume's free space every 20 ms.

## The rollback journal of a dump

Executing a dump's `ROLLBACK` needs a journal. With it on for all statements, 100,000 autocommit INSERTs took 2.1 s instead of 0.7-1.0 s,
and 602,000 write calls instead of 101,000. It is now off for an INSERT or CREATE outside a transaction, which restores the 101,000.

A slower import of a 325 MB dump was blamed on the journal too, wrongly: one transaction on an empty file journals nothing, and made
91,000 write calls with it and 105,000 in 0.1.0. Alternating runs on a busy machine took 8.8-9.9 s, and 6.7-11.1 s with 0.1.0.

## Vector indexes in exports

SQLite does not know that a vector index is empty, and answered `count(*)` from it with 0. Only the last option was built:

| Option | Drawback |
|---|---|
| Store a condition when the index is created | Misses existing and imported databases, and `sqlite_schema` would differ from libSQL's |
| Drop the index from the file | A backup would not restore it |
| Mark it `unordered` in `sqlite_stat1` | `ANALYZE` removes the mark, and a query that matches a partial index still uses it |
| Add an always-true condition to the exported copy | Needs a temporary file |

To spare other databases that file, the export first searches the B-tree of `sqlite_schema`. A query would see another state
than the pinned one, and fail under `block_reads`. The regions that hold the schema are read twice; that cost was not measured.

## Times of the commands

These figures are of version 0.1.0. Wall time of the command, as the range of three runs, for a table of 1 KB rows with two indexes whose
pages compress to about half. Three nodes and the test store with its standard latency ran on one
32-core virtual machine, which other work overloaded (load average 40 to 80).

| Command | 1 MB | 1 GB |
|---|---|---|
| `db import NAME FILE.db` | 40-75 ms | 7.1-7.8 s |
| `db export NAME FILE.db` | 34-187 ms | 2.1-2.3 s |
| `db fork` | 46-56 ms | 2.5-2.6 s |
| `db export NAME FILE.sql` | 41-283 ms | 4.6-5.6 s |
| `db import NAME FILE.sql` | 45-54 ms | 16.9-18.4 s |
| `export --store` | 108-118 ms | 3.8-5.4 s |

No node's resident memory exceeded 420 MiB in these runs. A node's large uploads run at 400 MB/s at most, and
[slower while its log is delayed](../docs/architecture.md#slow-links). A nearly incompressible file of 1.08 GB takes 8.6-9.0 s to
import and 5.1-5.3 s to fork, and took 23 s and 9 s on a saturated machine.
