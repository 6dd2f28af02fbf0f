# Transactions larger than memory

## Problem

Sorter runs, temporary tables, the rollback journal and uncommitted pages were all memory, in an account of 256 MiB. So `CREATE INDEX` failed
with `SQLITE_NOMEM` on 137 MB, and `DROP COLUMN` on 164 MB, although a database may have 10 GiB and neither statement can be split.

## Where the bytes go

| Option | Result |
|---|---|
| One shared file with a block allocator | Not built. It needs hole punching that races with reuse, and mixes tenants in one file |
| **A sparse unnamed file for each of SQLite's files, with page `n` at offset `n`** | Chosen. No allocator, a rewritten page takes no space, and a crash leaves nothing. Memory keeps 4 bytes of checksum for each page |

Each transaction of a script gets its own file, so its commit inside the request moves no byte, and its rollback closes the file.

A failed write leaves the pages in memory, so a node with a dead disk still runs everything that it ran before. A failed read fails the whole
request, and not only the statement: SQLite ignores some read errors, and the page may belong to an earlier commit of the same request.
The seeded comparison with plain SQLite found one bug: a failed write damaged the previous copy of a page, which the commit then read although memory hid it.

The main journal now has [only page numbers](sql-cpu.md). These options concern it and the journal of savepoints.

| Option for the journal | Result |
|---|---|
| `journal_mode = OFF`, since a rollback only discards our overlay | Not built. Statement and savepoint rollbacks need the journal |
| `journal_mode = DELETE` on a temporary file | Not built. Every small transaction would test for a hot journal, and open and delete one |
| `sqlite3JournalOpen` with a spill size | Not built. It allocates that size at the first write |
| **Two patches that set the spill size of the open memory journal** | Chosen. A small commit pays one string comparison |

SQLite's tests of journals, savepoints, transactions, conflicts, sorts and `VACUUM` ran with assertions in its `inmemory_journal` permutation, with those two patches at a spill
size of 4 KiB, and gave the same results as without. That needs two properties of our connections: deleting a missing journal succeeds, and no pager with a memory journal is exclusive.

## The commit

A larger blob in the log would make a takeover grow with the transaction. So the commit writes one layer for each changed region, with the base's
unsnapshotted pages too, and logs `Change::Replace` with the database's whole layer list. Replay reads no page.

| Hazard | Rule | Evidence |
|---|---|---|
| A running snapshot rebases the database onto its own layers | It skips a database whose stored version is newer | Without it, 26 of 100 seeds of `faults-beside-spills` fail |
| A page in a layer counts as durable | The committer keeps the write lock until its record is | Without it, 10 of 10 seeds of `read-of-undurable-layers` fail |
| A snapshot rebases an unlogged version | The record waits for earlier commits and for its own blob, and is then logged at once | An assertion |
| The record names packs that no manifest has | `retain_until_checkpoint`, also in replay | No seed needed it: a snapshot that frees them also covers the record |

## A wrong guess

`CREATE INDEX` on 500 MB first took 11 s against SQLite's 1.2 s, and we suspected the disk. The profile had 60% in `sched_yield`. Each opcode is charged for the
largest block that its request has allocated, and the sorter's buffer of 1 MiB made every opcode a progress check. That buffer, and the bitmap of
`integrity_check`, no longer count as values.

## Timeouts

Without the memory limit, four timeouts ended such statements instead: 10 s for the statements, 60 s for the request, 120 s in the command line, and 5 s for a
contended write lock. Longer defaults for schema changes alone would miss a rebuild's `INSERT` and a bulk `UPDATE`. So the statement timeout grows with the database, or is its own setting, and the
others follow it. The node that receives a request does not know that timeout. It asks the owner in the last quarter of the request timeout, which costs ordinary requests nothing,
and extends nothing while the owner or the store is unreachable.

## Results

One run each, with a debug build on a machine whose load average was 60 to 80, so only the ratios mean anything. Rows have 270 bytes, and the test store has its standard latency.
Plain SQLite is 3.40 on a file of the same disk. Flotilla's time includes the upload.

| Statement | 492 MB: SQLite | Flotilla | 2.2 GB: Flotilla, default settings |
|---|---|---|---|
| `CREATE INDEX` | 1.8 s | 3.2 s | 18 s |
| `GROUP BY` | 2.4 s | 4.9 s | 26 s |
| `UPDATE` of all rows | 3.2 s | 5.5 s | 26 s |
| `DROP COLUMN` | 3.7 s | 7.6 s | 33 s |
| Rebuild | 5.4 s | 6.1 s | 29 s |
| `VACUUM` | 4.7 s | 8.3 s | 42 s |
| Peak resident size | | 600 MB | 666 MB |

With `bench/large_statements.py`, a release build and default settings; seconds for plain SQLite 3.40, and for Flotilla with its upload:

| Statement | 50 MB, quiet machine, three runs | 500 MB, load average 85 | 5 GB, load average 110 to 220 |
|---|---|---|---|
| `CREATE INDEX` | 0.10-0.14; 0.14-0.17 | 1.0; 2.2 | 43; 19 |
| `UPDATE` of all rows | 0.28-0.34; 0.45-0.52 | 5.0; 7.7 | 57; 76 |
| `DROP COLUMN` | 0.26-0.32; 0.45-0.48 | 5.3; 7.6 | 76; 73 |
| Rebuild | 0.19-0.24; 0.41-0.42 | 2.4; 6.2 | 25; 136 |
| `VACUUM` | 0.37-0.40; 0.45-0.46 | 6.0; 9.3 | 75; 159 |
| Peak resident size | 396 MB | 559 MB | 896 MB |

The two sides of the last columns ran minutes apart, at different loads, so they show only that the statements end within the memory bound. In the profile of 500 MB,
`sched_yield` had a fifth of the statements' time. A long job now yields at most every 300 µs, which the column of 5 GB includes.

Under callgrind, the engine's commit of one small insert took 128,400 instructions before, and 132,600 with the first version, mostly for lookups in empty
overlays. Skipping those left 129,400. That build inlines little.

## A table that fills most of the cache

At 500 MB all statements were within twice SQLite's time, so the gaps at 5 GB had to come from the cache of 8 GiB. They reappeared with 1 GB and `--disk-cache 1600MiB`. Seconds, one run each on idle cores:

| Build | `CREATE INDEX` | `UPDATE` | `DROP COLUMN` | Rebuild | `VACUUM` |
|---|---|---|---|---|---|
| Before, also with `--memory-cache 64MiB` | 3.1 | 9.8 | 8.0 | 15.4 | 32.9 |
| The journal has [only page numbers](sql-cpu.md) | 3.2 | 5.2 | 7.1 | 11.8 | 19.5 |
| `VACUUM` does not read the pages that it overwrites, which after a rebuild are free and not cached | 3.0 | 5.3 | 7.5 | 12.7 | 8.9 |
| A layer gets the rest of its region, if that adds at most 1/32 | 2.7 | 4.8 | 5.4 | 6.8 | 6.3 |
| Plain SQLite 3.40 | 2.2 | 6.3 | 4.7 | 3.3 | 8.5 |

An update of all rows changes no interior page. So each region kept its old layer for a few pages, the cache stayed full of those, and the next statement read the table from the store at 230 MB/s. Compaction then copied it all again.
We first suspected the read-ahead.

Writes to scratch files are synchronous, and had a fifth of the node's CPU time in the first row. Overlapping them with the statement was not built: a failed write must leave its pages in memory.

Beside the standard commits on 2,000 databases (`--neighbor-seconds 35`, 500 MB, the third build), the neighbours' p99 during each statement was 13.3 to 15.0 ms, against 13.4 ms afterward.

At 5 GB on a virtual machine of 32 cores, the five statements took 20.7, 46.3, 46.7, 123.4 and 82.3 s before that change, and 25.9, 57.3, 45.6, 56.4 and 59.2 s after it, with more steal. Plain SQLite took 13.9, 42.7, 69.6, 36.6 and 102.9 s.
