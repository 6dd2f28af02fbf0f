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

## The roofline in bytes

50,000 commits a second are 230 MB/s of payload, and leave 160 µs of eight cores for each. The bytes are those of one commit of one to five statements, with 4.6 KB of payload and 60% updates,
after 90 s of the model below. The least time is that of the pass alone on a core of an EPYC 9005.

| Pass | Bytes | Least µs | Measured µs | Why it stays |
|---|---|---|---|---|
| SQLite's nine changed pages become a version, and are freed | 37 KB | 2 | 10 | Readers and snapshots need the old ones |
| Compare with the bases, and hash | 110 KB read | 2-7 | 8 | It makes the record 4 times smaller |
| Compress the record | 9 KB to 6 KB | 6 | 6 | It saves as much in uploads |
| Compress 3.4 pages for a layer | 14 KB to 9 KB | 8 | 15 | It saves more in uploads, merges and the cache |
| Read the pages, of which about two are only on the cache disk | | 8 | 27 | Updates choose random rows of more data than memory |
| Merge | 7 KB | 6 | 10 | A region may hold twice its pages |
| Upload segments and layers, and write layers to the cache disk | 23 and 17 KB | 12 | 31 | Most of it is in the kernel |
| The rest of snapshots | | | 10 | |
| **Sum** | 6 uploaded bytes for each of payload | **About 45** | **117** of 241 | |

At 50,000 a second that is 1.4 GB/s to the store and 0.85 GB/s to the cache disk, which is full after 60 s. From then on updates wait for the store. So with 60% updates the target needs a larger cache and
a larger write budget as well as half the CPU.

## A model of 50,000 commits a second

Short runs hid most of the cost, which grows with the data and with the frequency of snapshots. A fifth of the load, the databases and the memory has the same periods as the target:

```sh
flotilla-load standard --local 1 --node-cpus 20-23 --databases 400 --active 400 --database-size 24KB --max-rows 4 --commit-rate 10000 --read-rate 0 \
  --import-concurrency 0 --duration 100s --node-flags "--max-backlog 154MiB --memory-cache 51MiB --shard-count 205 --history-retention 1m"
```

Once each, on cores of their own beside a busy machine:

| Build | Refused | p99; maximum | CPU per commit | Layers uploaded | Cache disk at 90 s |
|---|---|---|---|---|---|
| Before | 19,952 | 10 s as refusals count; 1.4 s | 285 µs | 13.8 GB | 3.1 GB |
| With the first four changes below | 0 | 18.4; 43 ms | 246 µs | 15.2 GB | 3.2 GB |
| Also with zeroed free space | 0 | 17.5; 61 ms | 241 µs | 13.0 GB | 2.3 GB |

| Change | Its own gain |
|---|---|
| [The pace rises with the backlog](pacing.md#a-step-in-the-load) | All of the refusals, and three pauses of 0.3-0.7 s |
| Indexes take up to 3/8 of the memory cache from pages, instead of a fixed eighth. A layer's filter is inline, and gives an entry's position | Index reads fell from 6.1% to 1.8% of the profile |
| Pages are compared and hashed with AVX2, without branches | Diffs fell from 2.4% to 1.4%. Alone, with cold bases, the comparison fell from 7.1 to 3.2 µs |
| Threads exchange freed pages through a depot | The allocation of pages fell from 1.3% to under 0.2% |
| SQLite zeroes the free space of changed pages, where replaced rows had stayed | Layers are 19% smaller and compress 22% faster. Records are 2% smaller, but 13% larger before compression |

On eight cores of a quiet machine, a closed loop with Zipf exponent 0.8 and 80% inserts then reached 27,800 commits a second at 269 µs. An open loop of 28,000 with 60% updates fell to 23,000.
For 30 s, 20,000 with 60% updates had a p99 of 19.1 ms, and 24,000 with 80% inserts one of 23.2 ms. Each ran once, with 2,000 databases.
On 16 cores, checkpoints kept up with 50,000 for six seconds and with 40,000 after that, at 400 MB/s of layers, and the processor was the limit.

### What failed

| Guess | Result |
|---|---|
| An LZ4 encoder of our own, which skips faster or needs longer matches | At the same size it is 0-15% faster. Twice the speed costs 18% more bytes, whose uploads cost as much |
| Rewrites of young packs cause most merges | They are 4% of the merged bytes. The limit of twice a region's pages causes the rest |
| 32 layers for a region instead of 16 | 5% fewer bytes of layers, and the same CPU |
| A busy database's record is encoded by a task, after the write lock (`0fe6babb`) | One database fell from 12,300 and 10,900 commits a second to 10,100 and 9,100. That build also zeroed free space, which was not timed alone here |

## Not built

- **One database handle for each request** was the plan, in place of a lock and a lookup by name for each statement. The profile bounds its gain at 0.9%: a shard has about ten loaded databases.
- **Layers that reuse the compressed bytes of records.** Only overflow pages are logged whole, and they are 4% of the flushed pages.
- **Diffs in layers.** They would save about a fifth of the flushed bytes, but a cold page would need several reads.
- **No write to the cache disk of pages that nobody has read.** An update of such a page would wait for the store under its database's write lock.

## A wrong measurement

The first profile had 16% in the disk threads. Its cache was on tmpfs, which refuses `RWF_NOWAIT`, so every read of it goes through those threads.

## A later profile

A closed loop of 45 s on 8 cores, with one to five statements, 80% inserts, Zipf exponent 0.8 and no history, fell from 41,700 to 30,500 commits a second, at a mean of 206 µs. Its profile after 33 s was flat:
background threads 17%, the cache disk 6%, and storage code in the foreground about 19%. The largest items are LZ4, with 4.3% for layers and 2.5% for records, and copies. A third of the 14.5 GB of layers were merges.

| Change | Its share of the profile |
|---|---|
| The first request after a snapshot checks only the first blocks of a large database's layers, instead of all | Lookups of blocks fell from 0.5% to 0.2% |
| Writes to the cache file wait for a mutex, instead of spinning on the kernel's inode lock | The spinning, 0.7%, is gone |

The run with both had 33,000 commits a second against 36,300, at another time on a saturated machine, so the rate shows no gain. No write waited for the budget in it, against 3,503; it also had [the repeat of stalled segments](write-budget.md#a-stalled-segment).
