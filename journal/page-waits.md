# What a cache miss costs

## Problem

At ten times the cache the active data cannot fit, so over 1% of the commits miss. The limit of the p99 is then one round trip to the main bucket and one upload: about 73 ms with zones (60 + 13) and 23 ms on one bucket.
It was 127-157 ms and 25-36 ms. The disk cache's policy sets how many commits miss. This entry is about what each miss costs.

The commit trace now names each dependent round trip, and `bench/commit_phases.py` counts them. All runs had one node on three cores of a shared machine, three zones, and one run for each row.
Processor times varied by half between runs, so the shares of commits are the reliable figures.

| Load | Options | Measured |
|---|---|---|
| Standard | `--disk-cache 192MiB`, about 8 times the cache | 70-130 s |
| 2 MB | 1,200 databases of 2 MB, 600 active, exponent 0.8, seed 7, 1,000 commits/s, caches of 256 and 64 MiB | 50-100 s |

## Each change

Shares of all commits. "Several" are those with more than one page wait. Each row includes those above it.

| Standard load | One | Several | Behind another's miss | p99, ms | SQL threads |
|---|---|---|---|---|---|
| Dry runs (`a09622c7`) | 10.6% | 1.13% | 5.2% | 97 | 22 |
| Suspension | 11.2% | 0.82% | 0 | 72 | 5 |
| All changes below, and eviction by database | 11.7% | 0.58% | 0.06% | 74; 82 beside a build | 7 |

With all changes, one bucket had a p99 of 25.3 ms, beside a build. Three nodes of one core each had several waits in 0.18% of their commits, but a p99 of 130 and 150 ms.
Other work starved those runs: in the second, the generator was 41 ms late at its p99, and eleven of twelve windows of 5 s had 74-89 ms.

| 2 MB | One | Several | Behind another's miss | p99, ms | GETs/s |
|---|---|---|---|---|---|
| Dry runs | 24.4% | 6.8% | 3.1% | 136 | 457 |
| Suspension | 25.5% | 6.3% | 0 | **159** | 467 |
| No read of a freed overflow page | 26.8% | 4.1% | 0 | 155 | 436 |
| Siblings, and eviction by database | 25.0% | 3.6% | 0 | 125 | 557 |
| Structural pages | 25.1% | 2.0% | 0 | 78 | 524 |

In the last row, most second waits are short: they are for a sibling that is already on its way. The fourth row took "leaf, then leaf" from 2.0% to 1.0%; its two changes were not measured apart.
Suspension alone made this load's p99 worse. Commits with three waits rose from 1.06% to 1.44%, and so decided it. The cause was not found.

### Suspension

A write that missed held the write lock and a thread. The writes behind it made *dry runs* to fetch their own pages, but still waited for the lock.

| Option | Verdict |
|---|---|
| **Discard the run, fetch as a task, and run again** | Chosen. It replaces the dry runs, their 64 MiB and the connection that each opened |
| Release the lock but keep the thread, and continue if nothing has committed | Not built. It saves the second run of an uncontended write, and leaves hundreds of threads |
| Suspend only once another writer waits | Not built. It needs both mechanisms, and a second run costs less than a GET |

- A volume error used to close the connection, which would parse the schema for each miss. A connection now survives a miss inside a step, unless it has a virtual table or an earlier commit of the request.
- A request discards at most 16 runs and 10 ms, so a scan stays linear. Its runs share their read history, and so its read-ahead.
- Up to 500 ms of the fetch count toward the statement timeout. A resumed request goes first in its queue, and is not shed.
- A database's 129th miss waits in a queue without the lock. Waiting under the lock would have delayed the 128 that return.
- The later requests of a transaction cannot run again, and still wait under the lock.

### The freed overflow page

The guess was that an update reads its row's overflow page for its content, and that memory would need a table of each leaf's overflow pages. But SQLite reads it only to journal it, when it becomes the freelist's trunk.
Our journal holds no content, so a patch journals the page's number and skips the read. "Leaf, then overflow page" fell from 2.44% to 0.10%, with no further request. The trunk is now a page of zeros, which is logged without a base.
A row with several overflow pages still needs all but its last, and a query needs them all.

### Siblings

A leaf that overflows is balanced with two siblings, so a write's miss fetches those too. That adds a fifth to a third to the GETs of misses, since many share the leaf's block.
The first version looked for the parent among the transaction's reads, and found it for a quarter of the misses: SQLite had it in its own cache. A ring of eight page numbers for each database finds it for 99%.

### Structural pages

Of a database above 1.5 MiB, memory now prefers the pages that most commits need, in a cache of their own. Three things had to change with it, or the pages were of no use:

- A merge gave each page a new layer, and so invalidated its image. A structural page now names both layers.
- A layer's index entered memory only at its first read, which could follow its eviction from the disk. Snapshots and merges now insert it.
- The initial load fetched the first block again after each eviction, before the request could miss its leaf. It now skips that while memory has page 1.

The simulator's `updates-beyond-caches` found that the last test must accept page 1 of any layer. While a snapshot was being published, 2.9% of the commits waited twice, and now 0.3% do.

## Elsewhere

One run each, before (`a09622c7`) and after, on a saturated machine. The later build also has eviction by database and a new admission.

| | Before | After |
|---|---|---|
| 600 updates/s of a 600 MB database, caches of 128 and 64 MiB, zones | 99% timed out, at `542d0e42` | None failed; p50 66 ms, p99 121 ms |
| A young node: p99; CPU per commit | 17.5 ms; 691 µs | 16.1 ms; 647 µs |
| A kill among three nodes | 788 ms | 811 ms |
| Scans of eight cold 100 MB databases: median; slowest | 1.7 s; 3.8 s | 1.6 s; 4.3 s |

## What stands in the way

**The first request of a large database that memory has forgotten** takes three round trips: its first block, the table's leaf and the index's leaf. That is 0.3% of the commits of the 2 MB load.
With much more data for the same memory, the structural pages and indexes of the active databases would not fit either. That was not measured.

**The bytes of a miss are not its cost.** With 2,500 commits a second on 250 growing databases and `--disk-cache 128MiB`, a third of the commits miss:

| One bucket | GETs/s | MB/s | Background threads' share | CPU per commit, µs |
|---|---|---|---|---|
| A cache that fits | 24 | 0 | 20% | 668 |
| Blocks, with siblings | 1,667 | 66 | 31% | 837 |
| Blocks, without siblings | 1,433 | 63 | | 642 |
| Single pages, without siblings (`X_EXACT` in `676f3ef6`) | 1,958 | 61 | 35% | 707 |

The last column is mostly the machine's noise. Relative to the samples in LZ4's compression, which is the same work in each run, the second row costs 1.10 times the first, and the fourth 1.18 times. That too is uncertain by about a tenth.
Single pages were rejected: they lose the neighbors, so they took more requests, and whole-database loads made up the bytes. The profile is flat, and the disk cache's thread has 3% of it.
