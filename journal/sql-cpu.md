# The CPU time of a SQL job

## Problem

On a saturated node of four cores with 2,000 databases, a commit took 174 µs and a point read 84 µs. The job, without the commit's diff and record, had 22% and 20% of that.
At Zipf exponent 1.2, one database must also complete 11,000 commits a second under its write lock.

## Roofline

`cargo run --release -p flotilla-sqlite --example plain_cost` runs compiled statements like the standard workload's on plain SQLite in memory. Two runs on idle cores:

| µs | Point read | Commit |
|---|---|---|
| One database, one thread. It grows to 300 MB during the commits | 1.0, 1.2 | 40, 50 |
| 2,000 databases, one thread | 5.3, 5.7 | 18, 22 |
| 2,000 databases, four threads | 4.4, 7.2 | 21, 23 |
| Our job before: `sqlite3_step`; all of it | 4.2; 17 | 25; 39 |

So SQLite's own work was near the roofline, and a read's time is four fifths cache misses even there. No line of ours was slow: each touched memory that another core had last written.

## Changes

Percent of a saturated node's samples (`perf record -e cpu-clock`, closed loop, Zipf exponent 1, a history of one minute), one run for each build. The node's total differed by 10% between equal runs, so only shares resolve these.

| Change | Read: before, after | Commit: before, after |
|---|---|---|
| The rollback journal has page numbers only (`pager_write`) | | 1.7, 0.3 |
| A request locks only its database's connections, and their memory changes accounts without the node's counters (the pool) | 3.0, 1.8 | 1.7, 1.0 |
| A cached statement keeps its columns as JSON | 2.4, 0.2 | |
| The connection's and the statement's structures are prefetched (the whole job, by a switch in one build) | 16.3, 14.4 | 19.1, 17.7, without the job's end |
| **The whole job** | **20.2, 14.4** | **20.5, 17.7**, without the job's end |

Against the unchanged rest of the node, a read's job is a third shorter, and a commit's statements a sixth. That is 7% and 4% of the node.

**The journal.** It holds each page as it was before the transaction, which the VFS has too. A complete rollback now evicts the listed pages from SQLite's cache, and reads only page 1.
A rollback to a savepoint reads the others from the VFS, so it can wait for the store. `journal_mode = OFF` would have lost savepoints and statement rollbacks. The differential tests passed 150 seeds each.
The smaller peak of memory showed an older defect: `VACUUM` could run out of memory in the commit of its temporary file, and report that after the database had changed.

SQLite's own tests cannot run on our VFS. So a test build kept a copy of the file from the start of each transaction, read the journal's pages from it, and wrote it back after a rollback. With all our patches and assertions, 52 files
of the `inmemory_journal` permutation ran 7,700 cases of transactions, savepoints, vacuums, triggers and backups. Two showed that a rollback must restart an online backup, which it now does. One still differs: it expects
deleted text to remain, which [we zero](storage-cpu.md). `savepoint6` ran 200 of its 1,000 iterations, and `savepoint4` was stopped after 2,975 cases without a failure.

**The pool.** A busy database has a quota, and the node's queue of databases is reordered only when it looks for one to evict. The order stays exactly that of the last use.

## What did not help, or was not built

| Option | Result |
|---|---|
| A page cache of 64 pages instead of 16, on one saturated database | Page reads had 6.1% against 6.4%. They are random leaves |
| Not writing page 1 | Not built. It would save about 4 µs, but a commit that takes or frees a page changes it anyway, and most of the standard ones do |
| Keeping compiled statements across tenants | Not built: the time of a hit shows another tenant's SQL. Compilation has 2.5% with 20,000 active databases, and 5% of the application workload |
| A parser of our own for requests | Not built. Serde has 2% of a read and 3.4% of a commit |

## One database

With 400 clients and one to five statements, the job takes about 65 µs and holds the lock for 85% of the time. The database reached 9,300 to 10,400 commits a second, but the timeline showed 12,000 to 14,000 between pauses of 150 to 400 ms.
Our first guess, a stalled upload, was wrong. The writes waited for the log's segments, which are paced and fell 128 MiB behind at 100 MB/s. With `--max-backlog 3GiB`, which raises that limit, one run had 12,550 a second and no pause.
