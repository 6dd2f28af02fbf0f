# The storage layer's share of a commit

## Problem

A commit cost 720 µs of CPU at the standard load, against a target of 300. The profiles are `perf record -e cpu-clock` of a release build with frame pointers, once each, on a saturated
machine, so they give shares and counts but no times. *Saturated* is `flotilla-load closed-loop --local 1 --concurrency 1000 --databases 4000 --active 2000 --database-size 24KB --max-rows 4` on 8 cores.

| Percent of a node's samples, before | Saturated | Standard |
|---|---|---|
| Background threads | 14.5 | 12.0 |
| Finding and reading pages | 8.9 | About 4 |
| `Shard::commit`: diffs, compression, the map and the log | 8.9 | 5.6 |
| Cache disk threads | 4.2 | 2.5 |
| Freeing old versions | 3.2 | 1.5 |
| All lookups of a database by its name | 0.9 | 0.9 |

## Changes

| Change | Its own gain |
|---|---|
| The cache disk gets a batch of up to 1 MiB in one call, padded to whole slots. Fetched blocks wait for 32 of them or 100 ms | Saturated: its threads fell from 4.2% to 0.9%, and from 8,245 to 381 context switches a second |
| A bitmap of each layer's pages, so that a cached page needs no index. The cache's key is the page number, and a flush replaces the image that is there | Saturated: page reads fell from 8.9% to 5.7% |
| [One table for the versions of changed pages](version-map.md) | See there |
| Paced chunks of 4 ms, up to 64 KiB | Below |

The stall protection is unchanged: one call still has one timeout. A batch is at most an eighth of the disk's reserve, since it is written before its insertion evicts other blocks.

A flush inserts no page that the cache lacks. Most pages that a commit appends are never read again.

### Chunks

The simulator's `nearly-full-link` with a link of 60 MB/s, for 45 s, seed 0:

| A chunk has the bytes of | Chunks a second | Commit p50 | p99 |
|---|---|---|---|
| 1 ms | 704 | 13.81 ms | 17.51 ms |
| 4 ms, up to 32 KiB | 347 | 13.91 ms | 17.75 ms |
| **4 ms, up to 64 KiB** | 198 | 13.90 ms | 17.70 ms |
| 8 ms, up to 128 KiB | 98 | 13.88 ms | 17.76 ms |

The last row looks free only because the simulated link lets a request queue 64 KiB at a time. On a real one, the log would wait for 2 ms behind such a chunk.

## Checkpoints at 230 MB/s

50,000 commits a second are about 230 MB/s of payload. To reach that with less CPU, clients replaced ten rows of 4,500 random bytes in each commit, in 2,000 databases with Zipf exponent 0.8, in a closed loop. The machine was saturated.

| Clients | Payload | Layers; merges | Writes that waited for the budget |
|---|---|---|---|
| 96, for 30 s | 136-163 MB/s | 82-115; up to 31 MB/s | None |
| 216, for 50 s | 280 MB/s at first, 170 at the end | 140-197; up to 68 MB/s | 60-500 a second, of 3,000-6,000 |

So checkpoints keep up with 150 MB/s, and 230 MB/s is not shown. In the second run, the payload, the layers and the merges added up to about the pace, with all 48 snapshots running. So the pace may be the limit: its margin
of a quarter also pays for merges, and it follows the accepted writes down.

The demand also omits pages that change again during their snapshot. Counting them made no difference (152 and 152 MB/s, against 169 and 150, in turn), so that was not kept. Those runs were short of CPU, and the question needs a quiet machine.

## Not built

- **One database handle for each request** was the plan, in place of a lock and a lookup by name for each statement. The profile bounds its gain at 0.9%: a shard has about ten loaded databases.
- **Diffs and compression after the write lock is released.** They are a sixth of a busy database's serial time, but it saves no CPU, and a commit would have a state in which it is visible and has no record.

## A wrong measurement

The first profile had 16% in the disk threads. Its cache was on tmpfs, which refuses `RWF_NOWAIT`, so every read of it goes through those threads.
