# Pacing by demand

It replaces the capacity estimator of [link-scheduler.md](link-scheduler.md).

## Problem

With links of 60 MB/s, over seven times a node's payload, release 0.2.0 failed commits. Three nodes on one 8-core virtual machine
(`faults --local 3 --link-rate 60MB --duration 150s`) uploaded 4.0 bytes per payload byte, needed over 10 s after a kill, failed
306 commits then and 22,889 in a rolling restart, and all three lowered their weight. The estimator took any late log upload for a
queue, paused the checkpoints, and measured the pause as the link's capacity.

## Roofline in bytes

Per payload byte of the standard workload (7.9 MB/s per node), of which LZ4 leaves about 0.75.

| Part | Least possible | 0.2.0 | Now | Why it is not less |
|---|---|---|---|---|
| Log, first copy | 0.66 | 0.8 | 0.8 | Index and header changes, and record framing |
| Log, repeats | 0 | 0.8 | 0.4 | They buy the p99.9 |
| Blobs | 0.09 | 0.09 | 0.09 | |
| Segments | 0 | 0.8 | 0.8 | Without them a successor would read thousands of slots |
| Flushes and compaction | 0.75 less overwrites | 1.5 and growing | 0.8-1.1 | Whole pages; a fifth more for compaction |
| Sum | About 1.5 | 4.0-5 | 2.9-3.2 | |

## Steps

Each row adds to the one before. They ran once each, on shared virtual machines whose floor p99 varied from 10 to 24 ms, so
failures, bytes and seconds are comparable and the p99 is not. The first row has several changes that were written together, and
were measured one by one only [later](#each-change-by-itself): pacing, bounded repeats, flush without merges, 32 KiB blocks, exact ranges, one claimant, dry runs.

| Build | 60 MB/s: kill; failed; longest drain | 35 MB/s, steady: failed | 2 GB database after a kill | Bytes |
|---|---|---|---|---|
| 0.2.0 | Over 10 s; 23,195; 15.9 s | | | 4.0 |
| First version, without standbys | 4.7 s; 0; 15.8 s | | 2.6 s | 2.77 |
| With [standbys](standbys.md) | 1.7 s; 0; 16.0 s | 18,812 | 1.6 s | 2.76 |
| An outlier suspends its transfers before it sheds | | 0 | | |
| A receiver's downloads do not count as its slowness | 1.5 s; 0; 10.2 s | | | |
| A snapshot at 12 MiB of a shard's records | | | 0.67 s | |
| Repeats from the lower quartile, not the median | | | | 2.95 |

The last four were in one build. Each affects only the column in which it has a figure.

## Repeats of log records

| Rule | Log bytes | Remark |
|---|---|---|
| Every record once (0.2.0) | 1.6 | The sum exceeds 3.2. It remains as `--eager-repeat-count 1` |
| In the next batch, once older than the median | 0.98 | By arithmetic, a stalled record takes 19 ms |
| **Once older than the lower quartile** | 1.2 | By arithmetic, 18 ms |
| One parity record for three batches | About 1.2 | Not built: 16 ms by arithmetic, but a new format, and a move's receiver could no longer read a record from one slot |

## What failed

- **A pace from uncompressed pages** was twice the need, and with an import on top it filled the link. The pace now uses the measured
  compression of flushes, and an import raises it to a fixed rate instead of adding to it.
- **A pace from demand alone** made a 100 MB update wait 16 s behind one of 60 MB, on an unlimited link. Checkpoints now count as
  awaited while writes wait for them.
- **Segments were missing from the backlog.** At 1.3 times the demand they reached their limit after a takeover, writes waited, the demand
  fell, and with it the pace: the loop that this design was meant to remove. Unsegmented bytes now set a minimum pace.
- **Two seconds without progress** still repeated packs on a link of 7 MB/s, because a socket buffer takes a whole pack. The repeats took a
  quarter of the link. The timer now grows with the size, and with the duration of the previous transfer.
- **Optional bytes on a full link.** At 1.3 times the demand, early repeats and compaction took most of the spare rate. Both now pause while
  writes wait for checkpoints.
- **Deleting the link probe.** A node on a quarter link returned after 25 s, took shards, and had p99 1,028 ms for the rest of the run,
  against 24 ms with the probe. In the simulator it was fenced. The probe is back.
- **Deleting the log's reaction to a queue.** Repeats and 64 uploads in flight raised a slow link's latency to 3.8 s, and its shards
  took over 3 s to leave. One comparison of two latencies now limits the window to 8 and stops repeats.
- **Never pausing.** On 35 MB/s, imports delay the log for half a second, so a node found itself slow, gave all shards to two nodes
  with equal links, and 18,812 commits failed. No threshold separated that from a slow link. Suspending the node's own transfers does:
  if the log recovers, they were the cause. This is a reaction to latency, but it is bounded at 1.2 s, only an outlier has it, and it lowers no rate.
- **False shedding had five more causes** in the simulator: the replay before a seal, a new node's first prefetches, samples that
  became outliers when the peers' windows expired, a successor's own burst 30 s after a takeover, and twice the load on all nodes.
  For the last, a test for queues on the peers' links failed, because the busiest node fills its link first.
- **Five seconds before a second claimant** took 5.4 s after a third of 60 nodes died, because nodes that hear of seals in different
  orders disagree on the first. After 0.5 s one node now reminds the claimant that it expects.

## Each change by itself

`9783085` with one change undone, three runs each: `faults --local 3 --link-rate 60MB --duration 80s --interval 20s --events rolling-restart,kill`, with 40% inserts.
Each run had a virtual machine of 8 cores, whose floor p99 ranged from 11 to 32 ms. So latencies are the best and the worst run, and the best says more about the build.
No commit through a surviving node failed in any. The kill comes 20 s after the restarts, so standbys are still incomplete.

| Undone | Steady p99 (ms) | Bytes | Restart p99 (ms) | Longest drain (s) | Kill (s) |
|---|---|---|---|---|---|
| Nothing | 19.6; 147 | 2.80 | 32; 36 | 9.8-10.8 | 2.1-2.3 |
| Paced uploads | **32.4**; 39.6 | 2.82 | **51**; 70 | 9.7-11.0 | 2.0-2.3 |
| Repeats only of slow records | 21.1; 39.8 | **3.24** | 43; 82 | 10.2-10.9 | 1.7-2.4 |
| Compaction's bound (25 times the allowance) | 20.3; 28.0 | **3.06** | 34; 40 | 10.1-11.1 | 1.9-2.4 |
| Late hedges of bulk transfers | 19.4; 21.0 | 2.78 | 39; 46 | 9.2-11.0 | **2.5-2.8** |
| Exact ranges (gaps of 128 KiB) | 19.6; 42.1 | 2.79 | 35; 59 | 9.7-11.1 | 2.3-2.8 |
| One claimant (the next after 1 s) | 19.5; 33.4 | 2.79 | 34; 39 | 10.3-11.7 | 2.1-2.9 |
| Blocks of 32 KiB (256 KiB) | 21.6; 28.9 | 2.78 | 39; 46 | 7.9-12.0 | **2.4-3.5** |
| Dry runs | 23.2; 24.1 | 2.80 | **51**; 187 | 10.9-13.7 | **2.5-4.1** |
| Standbys | 19.2; 22.4 | 2.78 | **44**; 60 | 7.8-13.9 | 2.1-2.3 |
| Paced replays for moves | 19.4; 35.7 | 2.80 | **50**; 70 | **6.9-8.2** | 2.2-2.6 |
| The [saved cache](standbys.md#restarts) | 20.9; 50.9 | 2.79 | **58**; 101 | **12.5-15.6** | **3.4-4.4** |

Bold cells are clear differences. Exact ranges and one claimant are within the noise at three nodes. Standbys gain nothing for this kill, because the restarts have
left most blocks on every node; [standbys.md](standbys.md) has a kill without them. Paced replays buy a lower tail with a drain that is 2.5 s longer.

## A step in the load

When a load of 60 MB/s of records began on [a fifth of the write budget](storage-cpu.md#a-model-of-50000-commits-a-second), the budget was full within a second. The pace still followed its average of 4 s, so writes waited, which lowered the demand.
Half of the commits of the first four seconds were refused. Later, merges took the margin of a quarter, so the budget stayed at the level at which writes begin to wait, and any stalled upload paused them.

The pace now has a proportional term: up to four times the demand of the last half second, as the budget's free share falls from its usual size to zero, or as segments approach their limit. It is zero at the usual backlog, and still depends on no latency.
No commit was refused with it, and the longest took 43 ms.

## Cancelled downloads

A node that returned to a cluster of three had 97 of its 341 shards after 30 s. I had blamed the rate of 32 MB/s. But 150 moves waited for two permits with a timeout of 1 s, so each got its
permit just before its timeout, reserved its download time, and was cancelled. The schedule ran far ahead of the link. That became a takeover of 7 s once replays shared the schedule.
A download now counts only when it starts, and the node has 286 shards after 30 s. Moves got their own class and schedule, which removed `move_end_time` and the pause after each read of a replay.

## Shedding

| Finding | Change | Effect |
|---|---|---|
| One incoming shard hid a delay of 35 ms for 8 s | Samples are ignored only while moves download | 2-3 s |
| Every comparison made eight peers upload 64 KiB, also the slow ones | One byte | Alone, failing seeds of `three-slow-nodes` **rose** from 15% to 20% |
| A slow node took shards between two slow samples, and then ignored its delays | It refuses after four slow samples in 1.2 s. A surge needs half more commits, not a third | From 20% to 1 of 192; it was 4 of 60 before all these changes |
| A surge measured over 1 s against 4 s was forgotten after 5 s, and a node shed under twice the load | Reverted | |
| Counting page misses as a burst hid a slow node with a small cache (independent check) | Only moves have the low threshold | It sheds within 5 s, and did not in 55 s |
| A link that degraded just after a takeover failed 5,399 and 7,356 commits (independent check) | Delays of 20 times the limit count even then | 3 and 47, with those of the killed node |

## Other findings

- After a store outage of 5 s, segments waited up to 10 s more for their hedge timers. The first success after 2 s without any now starts the hedges. It was not measured alone.
- One database with 5,000 commits/s had a p99 of 101 ms. A pace of 1.25 times a lagging average never caught up, so the database stayed near its share of the budget. A shard's records above
  their limit now add to the minimum pace: 14.8 ms on a quiet host, and a backlog that falls below 100 MB, where it stayed at 400 MB.
- In the simulator's scenarios the load is a fifth, but the cost of an idle shard was not, so nodes differed by 30% and a link of 1.3 times the mean demand had no spare rate. It is now scaled too.
- `store` and `cluster` have 80 named constants outside tests (144 in 0.2.0 by the same count), and 6,731 lines (7,000). Most of the last 30 were not mechanisms: waits with the same purpose now share the
  failure detector's timeouts, three lists of variants are derived, and one key prefix moved to `format`. Processor and network delays now take 0.4 s longer to count.

## Open

- Shedding has the most rules. Its input, the log's latency, is raised by almost all of a node's own work, and `has_load_surge` and the other callers of `ignore_delays` are exceptions for that.
  A rule by throughput (slow while carrying less than before) was considered, but at 1.3 times the demand its margin is a few percent.
- A node that joins on a slow link takes shards for about a minute before it sheds them. That was measured before severe delays counted.
- At `9783085`, seed 30 of seeds 0 to 47 of `faults-on-limited-links` fails: on links of 1.3 times the demand, commits fail 48 s after twice the load, and one node has given most shards away. Earlier failures
  at that rate had a node with 25% more bytes than the mean, since balancing counts requests. Seed 33 of `three-slow-nodes` had a p99 of 29 ms in its first period at `9915cc2`.
- On limited links the p99 cannot be much below 18 ms: 13 ms for the store, 3 ms of batching, and 1-2 ms behind downloads of 64 KiB. Stalls take a third of the 1%.
- 32 MB/s for moves and imports is a constant.
- `is_write_budget_short` and `Backlog::is_awaited` are two different definitions of "writes wait for checkpoints".

## A pause stopped the log

Seed 5344073, one of 100,000, advanced a node's clock by 1,000 s while most of its uploads were in flight. The batch interval is an eighth of the
lower quartile of the latency, which had no upper limit, so the next batch waited 66 s. Both percentiles now end at 1 s.

## Against 0.2.0 on one machine

`DURATION=40s bench/run-case faults --events kill --interval 20s --idle-time 10s`, three alternating runs. The steady p99 was 25.3, 26.6 and 27.1 ms
for 0.2.0, and 20.0, 94.7 and 21.7 ms for `ae1ae0b`. In the bad run the virtual CPUs waited 538 s for the host, and the floor was 32 ms, not 11.

## Independent check of moves during a budget shortage

A reviewer who had not written `bde9979` and `ab2a7b2` read them, ran 724 simulator seeds, and found no wrong answer. The admin and transfer paths
were not read. One hazard was that `take_cut` did not check that the shard serves. A drain's last snapshot that outlives its timeout could describe the
shard after `free_contents`, without databases. Only the manifest's conditional write rejects it, since the release has replaced the manifest by then.
`take_cut` now uses `lock_if_serving`.

Two later checks covered the other commits from `d73b328` to `9783085`, partly by reading only. They found no wrong answer. Their findings on shedding are above.
