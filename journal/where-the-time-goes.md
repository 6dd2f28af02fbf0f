# Where a commit's time goes at full size

[A full cache](full-cache.md#where-the-time-goes) and [a zone's loss with full caches](fleet.md#the-loss-of-a-zone-with-a-reserve-and-full-caches) have their own tables. The phase "load" is now `pages` and `lock`.

## The question for separate machines

One machine cannot run forty nodes, four stores and the generators at 60,000 commits a second with three zones. Which phase of a commit has the tail when each has its own machine, and
how long does the loss of a zone then take?

## Method

With `--log-filter commit_phases=trace`, an owner logs the phases of each commit. `bench/commit_phases.py` joins them to the generator's samples by database, body size and time, and `bench/sample_cpu.py`
reads the kernel's accounts of each thread. `PHASES=1 bench/run-case CASE` does both on one machine.

| Phase | From, to | The commit waits for |
|---|---|---|
| generator | The scheduled time, the start of the request | The generator's own cores |
| transit | Everything outside the owner's phases, in both directions | Two hops, and the entry node's cores |
| load, execution | The arrival at the owner, the record's entry into the log | A core, the write lock, pages and SQLite |
| batch | Until the first upload with the record starts | Other commits that share the PUT |
| store | Until it and all earlier records are in two buckets | The store |
| release | Until the request's task runs again | A core |

## Forty nodes on 74 machines, before any change

`d9a30fb`: 400,000 databases of the standard sizes, 60,000 commits a second, three zones and default settings. Nodes had 6 vCPUs. Each zone's log store had four machines, the main store twelve, and the generators ten, all of 8 vCPUs.
All traffic passes through user-space tunnels on those vCPUs, whose least round trip is 3 ms. The table has one in 64 commits from 30 s to 110 s of the run.

**The limit** is three round trips of 3 ms, a batch wait that is uniform in 0-3 ms, the second of three store latencies that are uniform in 5-10 ms, and 0.3 ms for the batch's bytes. Sampling that sum gives a p50 of 18.3 ms and a p99 of 21.4 ms.

| ms | Limit, p50 | p50 | p90 | p99 | Mean of the slowest 1% | Their largest excess | Each owner's p99: half, 90%, last |
|---|---|---|---|---|---|---|---|
| generator | 0 | 0.1 | 0.7 | 3.4 | 0.4 | 0% | 3, 4, 5 |
| transit | 6 | 20.8 | 85 | 247 | 316 | 37% | 231, 274, 1,321 |
| load and execution | 0 | 0.2 | 2.0 | 22 | 115 | 8% | 6, 47, 2,095 |
| batch | 1.5 | 1.3 | 2.5 | 12 | 36 | 1% | 5, 75, 263 |
| store | 10.8 | 15.8 | 42 | 192 | 288 | 54% | 70, 397, 914 |
| release | 0 | 0.3 | 2.3 | 13 | 10 | 0% | 5, 18, 67 |
| **Total** | **18.3** | **42** | **138** | **436** | **766** | | **265, 820, 3,165** |

| Cores, median machine (90%) | Computing | In the kernel, mostly sending | Tunnel and other processes | Waiting for the disk | Stolen by the host | Idle |
|---|---|---|---|---|---|---|
| Node, of 6 | 0.8 (1.0) | 0.4 (0.5) | 1.2 (1.4) | 0.00 | **1.4 (2.6)** | 2.5 |
| Log store, of 8 | 0.6 | 0.5 | 1.0 | 0.00 | **1.9 (3.0)** | 3.9 |
| Main store, of 8 | 0.3 | 0.4 | 1.2 | 0.00 | 1.1 (2.7) | 5.0 |
| Generator, of 8 | 0.5 | 0.3 | 1.3 | 0.00 | 1.3 (2.3) | 4.8 |

**The last ones were slower machines.** The twelve nodes that lost under 0.7 cores to their hosts had a store phase of 12-13 ms at the median and 20-36 ms at p99. The eleven that lost over 2 had 22-92 ms and 83-1,130 ms.
No machine was busy, and none waited for a disk. A bare PUT from a generator had a p99 of 103 ms. A slow node is in the path of 5% of all commits, as their owner or their entry, so one is enough to set the p99.
Seven nodes gave their shards away for that reason, but each returned after 25 s, which made 360 moves in 160 s. One of the slowest owners was never judged slow during the run.

**The loss of a zone**, 13 nodes and four store machines killed at 120 s: half of the logs were sealed after 1.5 s, 90% after 2.1 s and the last after 2.6 s. But commits failed for 37 s, 0.4% of the whole run's. Two starved survivors took their full share
of the orphans, collapsed under it, and kept their weight, while the others had idle cores. For ten seconds, 91% of the commits that only entered through one of them took over a second. The final check found all 9,960,000 acknowledged commits.

So at full size the tail is to be moved, not computed faster: a slow node must get less work, also as an entry and also during a takeover.

## One quiet machine

Three nodes, four stores and the generator on 12 cores without steal, at 4,500 commits a second with three zones. The limit has no hops, and the test store's 2.2 ms to another zone: a p50 of 10.8 ms and a p99 of 14.1 ms.

| ms | p50 | p90 | p99 | Mean of the slowest 1% | Their largest excess |
|---|---|---|---|---|---|
| generator | 0.06 | 0.11 | 0.32 | 0.22 | 4% |
| transit | 0.52 | 0.97 | 1.57 | 1.30 | 10% |
| load and execution | 0.12 | 0.23 | 0.45 | 0.34 | 3% |
| batch | 1.49 | 2.31 | 2.45 | 2.05 | 2% |
| store | 9.23 | 10.70 | 11.83 | 11.54 | 80% |
| release | 0.14 | 0.26 | 0.46 | 0.17 | 1% |
| **Total** | **11.56** | **13.37** | **14.86** | **15.62** | |

Here a commit is within 7% of the limit, and waits for 93% of its time. So what remains on good machines is to serve more commits with each core.

## Full size on one machine

`bench/run-case whole-fleet` at `df4e7a6`, in turn with `f581fed`, three runs of 40 s each: four nodes, 400,000 databases, the store and the generator on 32 vCPUs without steal. Both builds saturated, and refused 23-25% of the 60,000 commits a second.
The new one accepted 46,000, at 583-607 µs of node time each, with 5.5 cores for the generator. So here the machine was busy, and the limit of 32 cores allows about 390 µs.

My first guess was the 20,000 active databases of each node. That was wrong: one node of 6 cores with as many took 217 µs at 15,000 commits a second, with a p99 of 17-23 ms and a flat profile. What remains is the hop of three in four commits,
standbys, refusals, and vCPUs that probably share cores. Those were not separated. [The request path](request-path-structure.md) and [storage](storage-cpu.md) have the work that followed.

## Forty nodes again

`f3c7588` has the new request path, the takeover's download window, and the rule that a starved node also sheds during a recovery. The set-up was the same, but the machines were others: the median node lost 0.7 cores instead of 1.4, and
the median log store 2.2 instead of 1.9. **So the two runs do not show a gain.** The least round trip was 2 ms, which lowers the limit to 15.3 and 18.4 ms.

| ms | p50 | p90 | p99 | Mean of the slowest 1% | Their largest excess | Each owner's p99: half, 90%, last |
|---|---|---|---|---|---|---|
| generator | 0.1 | 0.9 | 6.3 | 0.7 | 0% | 6, 8, 8 |
| transit | 12.3 | 77 | 228 | 326 | 36% | 219, 257, 314 |
| execution | 0.2 | 0.6 | 13 | 16 | 1% | 2, 38, 69 |
| batch | 1.4 | 2.4 | 7.5 | 11 | 0% | 3, 14, 52 |
| store | 13.4 | 28 | 176 | 266 | 63% | 36, 128, 688 |
| release | 0.3 | 1.2 | 10 | 10 | 0% | 2, 9, 40 |
| **Total** | **30** | **117** | **382** | **630** | | **249, 345, 990** |

Of its 6 cores, the median node computed on 0.8, was in the kernel on 0.4, gave 1.2 to the tunnel and 0.7 to the host, waited for no disk, and left 3.0 idle. Nine nodes shed their shards, in 362 moves.

After the zone's kill, half of the logs were sealed in 1.3 s, and the last in 2.7 s. No node collapsed at once this time: the p99 was under a second from 9 s on, with a relapse from 29 s on, in which about 4,500 commits timed out through many entries.
One generator also had about 33,000 timeouts in the first 27 s. Neither was diagnosed then. The 33,000 came before the kill, and are a sixth of what that generator sent meanwhile. The other generators used the same nodes and shards,
which speaks against a node, and for that machine, its tunnel or its own databases. Its connection pool of that build shows no cause by reading, its logs are gone, and the later runs on 15 and 18 nodes record nothing like it. It was not reproduced. Counts are from one in 64 commits. The final check found every acknowledged commit.

**What stands in the way.** The median is twice its limit, and the p99 twenty times. A bare PUT, which passes none of our code, had a p99 of 185 ms, and a commit crosses three such links. Only slow *nodes* can be drained, and only for 25 s at a time.
A node cannot avoid a slow store machine or generator. A comparison of builds at this size needs one set of machines for both.

## At the release

On 15 nodes at 60,000 commits a second, `65daeae3` had this, from one in 64 commits before [the loss of a zone](fleet.md#the-loss-of-a-zone-on-the-smallest-cluster):

| ms | p50 | p90 | p99 | Mean of the slowest 1% | Their largest excess |
|---|---|---|---|---|---|
| generator | 0.1 | 0.4 | 1.8 | 0.2 | 0% |
| transit | 21.4 | 46 | 137 | 181 | 26% |
| execution | 0.2 | 0.5 | 3.6 | 4 | 0% |
| batch | 1.1 | 2.5 | 5.7 | 7 | 0% |
| store | 16.1 | 29 | 155 | 275 | 74% |
| release | 0.4 | 1.4 | 4.9 | 4 | 0% |
| **Total** | **41** | **78** | **286** | **471** | |

The forty nodes' timeouts from 29 s on were one survivor, whose log took 170-600 ms for 30 s until its write budget was full. The rule then spared a slow node for 60 s after a takeover, and now does for 18 s.

On one machine, the same build carried all 60,000 for 40 s without a failure, at 372 µs each, a p50 of 34 ms and a p99 of 179 ms. The nodes took 22 of the 32 cores, the generator 4.7 and the store 2.7. Both of those spend their time waking threads, so they were left alone.
That load is at the edge of the machine. `9b0bc6ea` first saturated at 56,600, and I suspected a regression. Then both builds ran in turn for 30 s, without the final check: the older had 20,700 failures at its start and a p99 of 91-221 ms afterwards,
and the newer no failure and 48-111 ms. At `9b0bc6ea`, pinning each node to 6 cores was worse: it saturated at once, and over 120 s completed 41,600 a second.

**What stands in the way.** That machine needs about a quarter less CPU for each commit, and the profile is flat. One node at 25,000 commits of up to five rows a second builds a compaction debt of 3 GB in 70 s, fills its disk cache of 8 GiB,
and then misses 6,000 times a second and collapses. So sustained capacity is bounded by merges and the cache before the processor. That was found last, and nothing was tried.
