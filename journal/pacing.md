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
were **not measured one by one**: pacing, bounded repeats, flush without merges, 32 KiB blocks, exact ranges, one claimant, dry runs.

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

## Open

- Shedding has become the part with the most rules. Its input, the log's latency, is raised by almost all of a node's own work.
- With two of three nodes left on 60 MB/s, the p99 stays at 25-50 ms in about half of the seconds. Page misses are 5 a second, so they
  are not the cause. The links are 63% used on average, and imports and prefetches queue on them.
- 32 MB/s for moves and imports is a constant. A node that returns to a cluster of three needs minutes to get its share back.
- Three of seeds 0 to 19 of `faults-on-limited-links` failed at `5e5ed67`. In 13 and 18, links of 1.3 times the demand still fail commits 32 s after a store outage of 5 s,
  and in 18 a node gives away all shards. In 10, shards still move 18 s after two nodes return. Seed 5 of `three-slow-nodes` fails too.
- `store` and `cluster` still have over 110 named constants, where the aim was 80.
- The commits from `d73b328` on were checked by the simulator and the tests. Apart from two (below), nobody else has tried to break them.

## A pause stopped the log

Seed 5344073, one of 100,000, advanced a node's clock by 1,000 s while most of its uploads were in flight. The batch interval is an eighth of the
lower quartile of the latency, which had no upper limit, so the next batch waited 66 s. Both percentiles now end at 1 s.

## Against 0.2.0 on one machine

`DURATION=40s bench/run-case faults --events kill --interval 20s --idle-time 10s`, three alternating runs. The steady p99 was 25.3, 26.6 and 27.1 ms
for 0.2.0, and 20.0, 94.7 and 21.7 ms for `ae1ae0b`. In the bad run the virtual CPUs waited 538 s for the host, and the floor was 32 ms, not 11.

## Simplifications that are still to make

- `begin_request` now evaluates `continues_transaction` for every request, where it did so only during a move. That is a scan of each body,
  and a second parse of one with a baton. The result should come from the request's one parse.
- `move_end_time` is stored in both `WorkingSets` and `Pacer`. The pacer's would do for both.
- `has_load_surge` and the other callers of `ignore_delays` are exceptions to one rule, because shedding judges a latency that the node's own
  work raises. A signal without that work would remove them. `record_last_lsn` also counts records, not bytes.
- `is_write_budget_short` and `Backlog::is_awaited` are two different definitions of "writes wait for checkpoints".

## Independent check of moves during a budget shortage

A reviewer who had not written `bde9979` and `ab2a7b2` read them, ran 724 simulator seeds, and found no wrong answer. The admin and transfer paths
were not read. One hazard remains: `take_cut` does not check that the shard serves. A drain's last snapshot that outlives its timeout could describe the
shard after `free_contents`, without databases. Only the manifest's conditional write rejects it, since the release has replaced the manifest by then.
`take_cut` should use `lock_if_serving`.
