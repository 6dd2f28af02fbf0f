# A full cache evicts by database

## Problem

Every cluster outgrows its disk cache. From then on, the standard load had a commit p99 of 23 ms on one bucket and 73 ms across zones, because 6-7% of its commits waited for the main bucket. The p99 needs that share under 1%.
Each tenth of a second a database becomes active, which alone is 0.67% of the commits if each has one miss. [What one miss costs](page-waits.md) is a separate entry.

The cache ranked single blocks. A block of an active database is read about once in its active time, so its own history says nothing. New blocks left first, standbys kept half of the cache, and a database was loaded only after 16 misses within seconds.

## Design

One miss delays a commit as much as many in parallel, so the unit is the database. A hit costs its size times the time until its next request, and the cache evicts the highest cost. The prediction is the mean interval plus the idle time.
That is the rule for renting or buying: an idle database leaves once it has used a fixed number of byte-seconds, whatever its size. The cost of the last evicted database is then a price, which also decides what is worth a download.

| Part | Why |
|---|---|
| The cost uses the *cached* bytes, and blocks leave a large database by recency | Its hot range stays, and its scan evicts mostly itself |
| An interval counts as at most four times the mean | Otherwise a database that returns after 800 s is evicted again at once |
| A load needs a quarter of the price | When the active data does not fit, loads would only evict each other |
| The last thirty-second of the writes is exempt | A prefetch must last until it is read |
| A scan's misses count as requests, up to an eighth of the cache | A full cache otherwise loads no idle database for a scan |

## Each change

A quarter of the standard load on each of three nodes, with zones, on a busy machine. So these are shares of commits that took a round trip to the main bucket or waited behind one, and no latencies. One run each.
*Young* has 2,500 databases. *Aged* has 625, and four times faster drift and snapshots, so that each database returns with the size that it has grown to.

| Build | Young, 2.5 times the cache | Aged, 1.9 times | Aged, 3.1 times |
|---|---|---|---|
| Blocks by their own history (`1f48aa54`) | 6.2% | 14% | |
| Eviction by database; loads from the first misses on; standbys at 64 times the cost (`530ea34c`) | 0.18% | 0.35% | 0.80%, of which 0.19 during loads |
| With [suspension](page-waits.md), and loads from the first request on; one node | | 0.12% | 0.58%, of which 0.10 during loads |

The three parts of the second row were not measured apart on a node. On the aged trace, a model of whole databases gives 0.67% for plain recency and 0.59% for the cost. With random sizes and pauses it gives 0.41% and 0.25%.
So most of the gain is the unit, and the size is what takes a young cluster far below 0.67%. The simulator's `drift-on-full-cache` had 7.6% before, and requires under 1%.

**The pace of a load.** One node, databases of 150 MB that become active at 60-180 commits a second.

| Store, class | Time of a load | Commits that waited |
|---|---|---|
| Zones, unpaced | 0.8-1.4 s | 19-66 |
| One bucket, as a deferrable prefetch | 10-35 s | 85-1,247 |
| One bucket, at the pace of a move (chosen) | 2.4-3.9 s | 30-176 |

An unpaced load on one bucket was not built: its 8 MiB in flight would delay the log by 130 ms on a link of 60 MB/s.

**Standbys.** At a fixed 64 times the cost, they kept 23 MB of the aged load's cache of 146 MB at 1.2-1.6 times, and nothing at 2.4. At 16 times (`72362c26`), they kept 41-56 MB and still 30 at 3.1 times, but then every returning database missed.
[A zone's loss](fleet.md#the-loss-of-a-zone-with-a-reserve-and-full-caches) showed cold successors beside a miss rate far below 1%. So the factor now rises from 8 to 64 with the share of misses, between 0.25% and 0.5%. Its own effect on a takeover is not measured.

## Where the time goes

`PHASES=1 bench/run-case full-cache-zones`: three nodes at the full standard load, once before (`a09622c7`) and once after (`e5085766`). The limit is that of [a young cluster](where-the-time-goes.md#one-quiet-machine), a p99 of 14.1 ms.
Misses are those of the last two minutes, at 2.5-3.2 times the cache. The optimum is `bench/cache_misses.py`'s bound for a cache of whole databases that knows the trace.

| Share of the commits (%) | Before | After | Offline optimum |
|---|---|---|---|
| The first after an idle time | 0.62 | 0.22 | 0.02 |
| During that database's load | 0.10 | 0.01 | 0 |
| Of an active database | 5.58 | 0.20 | 0 |
| Over 5 ms behind another writer | 4.39 | 0.60 | 0 |

| Phase: p50; p99 (ms) | generator | transit | pages | lock | execution | batch | store | release | Total |
|---|---|---|---|---|---|---|---|---|---|
| Before | 3.6; 80 | 17; 137 | 0; **73** | 0.04; **67** | 1.2; 24 | 1.1; 18 | 17; 79 | 1.4; 16 | 56; 269 |
| After | 2.0; 59 | 11; 103 | 0; **0** | 0.03; **12** | 0.8; 17 | 1.1; 15 | 15; 64 | 1.1; 13 | 38; 201 |

**Both runs had saturated cores,** and bare PUTs had a p99 of 45-49 ms. So only the misses and the phase `pages` are evidence, and the waits behind other writers are too high. [The manual](../docs/performance.md#a-full-cache) has the totals on a quiet machine: within 15% of the limit.
The gap to the optimum is mostly foresight: it evicts a database at its last request, and an imported one between two requests.

## Not kept

| Idea | Result |
|---|---|
| Predict a pause as long as the database's previous one | In the model, 0.32% instead of 0.59% on the aged trace. But all pauses of the generator are equal. With random ones it gives 0.27% instead of 0.25%, so it would only fit the benchmark |
| Weigh the idle time more once it exceeds the mean | 0.59-0.61% in the model: no gain |
| Serve misses from a copy of recent packs in the zone | Not built. What misses is old |

## An hour with the default cache

One node with zones, at `4061afbb`, reached 1.9 times its cache. In no minute did over 0.41% of the commits wait for a page. In the last ten, 0.08% were first commits and 0.09% came during a load, against 0.02% for the offline optimum.
**Its latencies are no evidence,** and its final check was stopped after 50 databases had timed out: builds starved its three cores from the second minute on. The cache was on tmpfs, where each read passes through another thread.
During that check, 96 scans at once made it evict about 80 MB/s. An hour on three quiet nodes is still owed.

## Later runs

The manual's table is of `24901af0`. `c0b02f61`, with all changes to misses, then alternated three times with 0.5.0, beside other cases on one machine. **Its host starved two of its three runs** (floors of 38-100 ms), so each range of it has only counts and processor times from all three.

| Case | `c0b02f61` | 0.5.0 |
|---|---|---|
| Zones, 5 to 10 times the cache: p99 of each minute (ms) | 69, 74, 75, 76, 96; starved: 81-764 | 75-179 |
| Zones, 1.7 to 3.3 times, not tuned to: seed 7, exponent 0.8, databases of 150 KB | 59, 17, 18, 18, 43; starved: 22-887 | 72-98 |
| Its requests that waited | 1.1-1.3% in the first minute, then 0.7-1.0% | |
| A young cluster; links of 60 MB/s: p99 (ms) | 15.2; 20.4 | 21; 26, in the best runs, with floors of 13-15 |
| 20,000 commits a second on 8 cores for 30 s, data within the cache: µs for each; p99 (ms) | 236-294; 16-19 | 231-282; 16-18 |
| The same for 60 s with a cache of 1 GiB: µs for each; failed of 1.2 million | 380-435; 81,000-175,000 | 488-553; 226,000-454,000 |

The application workload saturated its four cores with both builds, and both takeover cases gave no output within their 160 s, so those are not compared.

## What stands in the way

- **A flatter skew** leaves no margin at three times: 0.9% of the requests wait, and the p99 is a miss as soon as a few hits are late. In a cluster of minutes, the active databases are then about as large as the cache.
- **At ten times,** a fifth of the requests wait, so the p99 is the 95th percentile of a miss, and any second round trip decides it. One bucket has not had a quiet run with the later changes.
- **At 20,000 commits a second,** a full cache costs 1.5-1.6 times the processor time, against a target of 1.3, and commits still time out. Each miss is a signed GET, a block written to the disk, and a second run of its request. That was not profiled.
