# The write budget and the memory bound

## Problem

The backlog limit of 768 MiB was not a bound. It was checked before a write queued for its lock and charged afterwards,
so 100 concurrent inserts of 30 MB reached 5 GB. It counted only the growth of the latest version, so versions that
readers held (4.7 GB) or that were not durable (5.6 GB in an outage) were in no metric. Receipts were not counted.

## Design

| Part | Choice | Why |
|---|---|---|
| Accounting | Each changed page and each record owns a `Charge`, returned on drop | Exact for every holder, including future ones. The manual additions and subtractions in five files are gone |
| Admission | One compare-and-swap in `Shard::commit`, for twice the pages | The size is known only there. A check when the lock is granted is no bound: any number of jobs can pass it and then each write 30 MB |
| A commit that does not fit | Blocks its job for up to 30 s | An interactive transaction cannot be run again, and a bulk load should wait instead of fail |
| Before a write runs | It waits as a task for a commit like its last one | So that few commits block a thread |
| Fairness | Free bytes must cover a reserve, the account and a multiple of the commit | With the old rule (usage below the free bytes) each tenant takes half of what is left, so 15 of them leave 24 KB |
| Old readers | Revoked after 10 s, only if a write waits for bytes that no snapshot frees | See below |

Before: a counter pair, a polling loop with 4 constants, a segment throttle, and a scheduler with 4 constants. After: the
rule has 9 ratios and 2 queue limits, the scheduler 7 constants. It is about 600 lines more, not fewer: it counts what the
old one ignored.

## Wrong guesses

1. **Writers can simply wait for readers.** The simulator failed 15 of 400 seeds at a limit of 64 KiB: one abandoned
   reader blocked a large commit until the transaction timeout. Revocable pins left 13 of 600. The rest were holders
   that nobody had thought of as readers: a request that waited with a `DatabaseView` (now without pages), an idle export,
   and an export of a shard that had moved. With those, and with the next item, 0 of 2,000 failed.
2. **Claims can wait for the budget.** While claims were a barrier, the loaded shards could not be snapshotted, so the
   wait never ended. It returned when each shard began to serve by itself.
3. **A margin keeps waiters off threads.** At the limit, 674 threads were blocked in commits and the node had 4.7 GB.
   All waiters started on the same free bytes, and each small account crossed the reserve's threshold inside its commit.
   With grants, the estimate and a limit of 64, a similar overload peaked at 2.0 GB.
4. **Pool limits make a bound.** They add up to about 4 GiB, and a node that held 0.7 GB was resident at 3.7 GB, because
   mimalloc multiplies the purge delay of 60 s by 4. Purging above 1.5 GiB gave 2.2 GB after the set-up's burst and then
   1.6 GB, flat. Purging after each growth of 128 MiB cost a saturated node 3% of its CPU in page faults, so that starts
   at 60% of the bound. Shrinking every pool until the sum fits would have halved the largest transaction, for a case
   that no run has reached; the pressure levels cover it instead.
5. **A page costs its size.** `Arc<[u8]>` of 4,096 bytes is 4,112, and so takes the size class of 5,120.
6. **A raised limit lets inherited databases commit.** With snapshots throttled to 1 MB/s, the successors' new capacity
   was all reserve. The busiest database left the small accounts after 768 KiB of its queued requests, and its probe got 429
   for 120 s. The size of a small account now rises to 1/16 of the inherited bytes, for small commits only. The takeover
   then took 844 and 999 ms on a busy machine.

## Snapshots

The old scheduler ran continuously above half of the limit, and one hedge cut its concurrency from 24 to 3. The policy now
frees only the excess over a target that does not depend on the link, in the order of bytes times age.

Merge policies were compared in a page-level model of the workload, not on a node. The figures are bytes uploaded in
layers per payload byte, and the mean layers of a changed first region:

| A layer is merged if | 1,500/s, Zipf 1, 40% inserts, 40 s | 30,000/s, Zipf 0.8, 80% inserts, 1.7 s |
|---|---|---|
| Changed pages alone | 0.91 | 0.94 |
| It has at most twice the gathered pages (before) | 1.39; 1.3 layers | 2.51; 2.0 |
| **It has at most as many** | 1.14; 1.8 | 1.85; 2.9 |
| It has at most half as many | 1.03; 2.7 | 1.80; 4.3 |
| There are 8 layers (Bigtable's rule) | 1.05; 3.1 | 1.60; 4.7 |

Each layer costs a cold database one more GET after a takeover, so the lazier rules were not taken. Moving the layers of
sparse packs adds about 0.15. Judging that by shard instead of by pack saved it, but stored 2.0 instead of 1.45 times the
live bytes. On a node, the standard load went from 3.59 (90 s) to 3.35 (60 s) bytes per payload byte, in single runs.

Zstandard was measured on 14,396 real records and 10,516 pages, and not taken: level -1 makes records 10% and pages 11%
smaller than LZ4, for 23 instead of 9 µs and 13 instead of 5 µs. A record has 4,090 bytes where its payload alone would
compress to about 3,100; the rest is probably cells that SQLite moves between pages, which a diff repeats.

Leaving records out of segments when a snapshot will cover them first was not built. At the standard load it concerns 1 s
in 40, and at high rates a sealer would have to read a whole round of batches.

## Roofline

For one commit of 4.6 KB, which changes 5 pages and adds about 2.2 to a snapshot:

| Step | Floor | In the profile at 11,000/s, on a busy machine |
|---|---|---|
| Compare and hash 20 KB | 2 µs cached; 5 µs from memory | 9 µs |
| Compress the record | 7 µs | 7 µs |
| Copy the version map's paths | 1 µs | About 5 µs |
| Compress and hash the layer's pages | 6-10 µs | 8 µs |
| All background work: also merges, the cache file, segments and their uploads | About 20 µs | 40-49 µs |

So 30,000 commits/s need about 1.3 cores of background work and 350 MB/s for segments and packs. When checkpoints fell
behind, background threads used 0.4-0.5 cores: the limit was the upload rate that the link's controller allowed.

## A missing pack

A snapshot needed the base of each replayed diff, so one missing pack stopped its shard. Marking the page as lost would
discard an acknowledged commit, and keeping the diff in the manifest would rewrite it for ever. A layer now stores the
diff. Snapshots do so whenever the base is not cached, so the path is common, and a takeover's first snapshots fetch less.

## A stalled segment

A group of segments is published when all its uploads have ended, and the store's client repeats a paced upload only after 2 s for each MiB. At 300 MB/s of log, a stall of 300 ms adds 90 MB to the two groups that are usual, and writes pause at 128 MiB.

| Option | Result |
|---|---|
| A limit that grows with the log's rate | Not built. It weakens the bound of a takeover |
| The hedge timer of awaited uploads | Not built. It is three times the last upload, whose time includes its pacing, and so about as long as the stall |
| Repeat the last upload of five or more, once it has taken half as long again as all others | Chosen. The others show what this link needs, and small groups, as at the standard load, are never repeated |

In `stalled-segment`, 24 MB are published within 300 ms although one upload hangs, and are not without the repeat. Two stalls in one group still wait for the first to end.
