# Connections that stay with a busy database

## Problem

Databases with equal schemas shared all connections, and a connection drops its compiled statements when it changes its database, because the
time of a cache hit would show another tenant's SQL. So nearly every request compiled its statements. In `perf record -e cpu-clock`, compilation and
finalization had 7% of a node at the standard load, 7% of saturated commits, and 11% of saturated point reads.

## Design

A database whose requests are at most 20 s apart keeps up to five connections, with their statements and their 16 cached pages, in a cache of 192 MiB
in front of the shared pool. An evicted connection joins that pool, so a full cache parses no schema. A database displaces only one that has been idle
for longer than its own last gap. Plain LRU would give a uniform load on more databases than fit a cold connection and a compilation for each request.

SQLite validates cached pages by the file's change counter. That does not identify a state: an empty file has none, and a refused commit repeats one. A
connection now drops its pages whenever its snapshot has another transaction id, which also replaces the special case for empty files.

## Measurements

All builds ran at the same time on the same 16 cores of a busy machine, with 2,000 databases. One run each; µs of node CPU per request.

| Load | Before | With this and the three small changes below |
|---|---|---|
| Standard, one node, 12 s. Opening the connections has 3% of so short a run | 490 | 477 |
| 6,000 commits/s of 1 to 5 statements, Zipf exponent 0.8 | 357 | 343 |
| 12,000 point reads/s | 170 | 147 |

One build with switches, 3,000 commits/s for 22 s:

| Variant | µs | Share of SQL jobs in the profile |
|---|---|---|
| No retention | 376 | 36.4% |
| Statements only | 359 | 33.1% |
| Pages too, unless the request wrote and its database was idle for 10 ms | 355 | 32.4% |
| **Statements and pages** | 359 | 32.0% |
| The third, and 126 free pages in each thread's allocator cache instead of 8 | 353 | 31.9% |

The guess was that cached pages would cost more than they save, since a commit then touches two cold copies of a page: SQLite's, and the base of its diff. They
are about even for commits, so the simplest rule stays. The last row is within the noise, and was not kept.

The gain is smaller than compilation's share. A shared connection was always in the processor's cache, and a retained one is not: `sqlite3VdbeExec` and
`pcache1Fetch` now wait for memory.

| Small change | Its share of the profile before | After |
|---|---|---|
| The allocator's free lists are arrays. 92% of `alloc` was the load of the next link from a cold block | 2.2% | 0.8% |
| The VFS no longer clears a buffer before it reads into it (`memset`) | 0.5% | 0.4% |
| The rollback journal has chunks of 16 KiB instead of 1 KiB | Not separated | |

With 10,000 databases under a uniform load of 4,000 requests/s, where few fit, a request took 303 µs with retention and 299 without. Under the application workload, 221 and 232.

## Not built

| Option | Why |
|---|---|
| `xFetch` instead of copies | SQLite reads up to 256 bytes past a damaged page, and write cursors copy anyway |
| Touching the heap ahead of its growth | Page faults have 2 to 6% of a node whose backlog grows, mostly under write locks. mimalloc gives each size of block its own chunks, so a background allocation would not touch the ones that pages get |
| Running the job inside its task's poll | It saves one poll, about 5% of a read. But a job that blocks would keep its connection's task from noticing that the client has left |
