# Where a takeover's time goes

## Problem

On links of 60 MB/s, takeovers took 1.4-5.4 s (target 3 s), and the other databases' p99 was 57-280 ms meanwhile (target 25 ms).

`flotilla-simulator takeover` now runs three nodes at the whole standard load on such links, with 2,000 active databases of 60 KB on each, and probes all of the failed node's.
It counts no processor time. Each row below is one event. *Cold* means 3 s after the previous victim has got its shards back with an empty cache.

## The limit

A successor downloads half of 135 MB of records, and the sealer 3-13 MB of slots too. That is 1.25 s of the link. With the claim and one commit, the least time is **1.35 s after the first suspicion**,
which can come 0.05 s after a kill, 0.3 s after a pause and 0.4 s after a hang of the log. A cold successor also needs about 130 MB of pages, so its limit is 3.4 s after the suspicion,
although some of those bytes are not awaited.

## Before

Times are in ms from the fault. The last three are the share of the databases that had committed.

| Fault | Frozen | Sealed | First commit | All claimed | 50% | 90% | 100% | Limit | Bystander p99 |
|---|---|---|---|---|---|---|---|---|---|
| Kill | 40 | 420 | 1,245 | 1,500 | 1,448 | 1,710 | 1,784 | 1,400 | 253 |
| Pause | 640 | 1,040 | 1,783 | 2,040 | 2,037 | 2,182 | 2,195 | 1,650 | 161 |
| Hang of the log | 1,140 | 1,520 | 2,240 | 2,600 | 2,534 | 2,955 | 2,956 | 1,750 | 388 |
| Kill, cold | 60 | 580 | 1,069 | 1,680 | 1,508 | 2,827 | 3,207 | About 3,400 | 157 |
| Pause, cold | 640 | 1,300 | 1,715 | 2,690 | 2,097 | 3,632 | 4,022 | About 3,700 | 146 |
| Hang of the log, cold | 1,080 | 1,220 | 2,281 | 3,480 | 2,648 | 4,169 | 4,629 | About 3,800 | 190 |

So the seal, which I had suspected, was not the largest part. From the freeze on, the successors' links were full, and before it they were idle. The rest was the order of the transfers:

- Up to 96 reads of the replay shared the link, so each response to the log waited 40-70 ms behind them.
- The last records of a replayed shard queued behind all other shards' replays. No shard served until nearly all could.
- All waiting requests then resumed at once, and their 12 MB delayed the log by 200-400 ms.

## Changes

Each row undoes one change, for a hang of the log. In these runs one import ran again on its successor, and took 1.9 s in the simulator, so the table has the 90% and not the last commit.

| Undone | First commit | 90% | Bystander p99 |
|---|---|---|---|
| Nothing | 1,442 | 1,911 | 30 |
| The replay starts at the first suspicion: half of the ping timeout, or 4 of the 16 rounds | 1,374 | **2,635** | 28 |
| Replays and page fetches share a window, which shrinks while the log is slower than before the takeover | 1,611 | 2,011 | **170** |
| Replays have their own queue, which the seal's slots and a shard's last records pass | **1,641** | **2,169** | 33 |
| Waiting requests resume at the pace of awaited uploads, ahead of the checkpoints | 1,511 | 1,930 | **140** |

The window is not the [estimator](link-scheduler.md) that failed. It exists only during replays, slows no upload, and always carries 32 MB/s, so a wrong signal costs a bounded time. It uses about 85% of the link.

Standbys now fetch at twice the node's demand, where they had only what snapshots produce plus a little. A pause 15 s after a return then needed 27 MB of pages, against 173 MB after 3 s. That was not measured by itself.

## After

| Fault | Frozen | Sealed | First commit | All claimed | 50% | 90% | 100% | Limit | Bystander p99 |
|---|---|---|---|---|---|---|---|---|---|
| Kill | 50 | 1,220 | 1,307 | 1,820 | 1,503 | 1,819 | 1,911 | 1,400 | 33 |
| Pause, 15 s after a return | 610 | 1,130 | 1,250 | 2,190 | 1,446 | 2,048 | 2,279 | 1,650 | 42 |
| Hang of the log | 1,070 | 1,330 | 1,442 | 1,890 | 1,660 | 1,911 | 3,394, behind the import; else about 2,040 | 1,750 | 30 |
| Hang of pack downloads, with an empty disk | 2,040 | 2,180 | | 2,400 | 2,090 | 2,393 | 2,482 | | 31 |
| Kill, cold | 30 | 340 | 442 | 1,620 | 1,510 | 2,555 | 3,076 | About 3,400 | 29 |
| Pause, cold | 640 | 1,060 | 1,177 | 2,140 | 1,671 | 3,178 | 3,624 | About 3,700 | 34 |
| A zone is cut off; unlimited links | 700 | 910 | 1,290 | 1,760 | 1,473 | 1,772 | 1,891 | | 26 |
| A zone is killed, cold | 70 | 350 | 642 | 1,880 | 1,208 | 1,785 | 2,206 | | 27 |

The kill's seal had 13 MB of slots. Five other seals of a kill took 0.3-0.55 s. `docs/takeover.md` has the runs on real processes, where a seal took 0.2-0.9 s.

## What stands in the way

- **A cold successor is limited by its link.** On real processes it committed about 130 databases a second, and the two busiest, with 500 and 1,000 commits in those seconds, were last.
  Giving all shards to the warm survivor instead would double its replay and its load.
- **The bystanders' p99 stays at 28-57 ms.** It is 18-19 ms without a fault, and a window that fills the link needs a queue of 3 ms. Its peaks coincide with the seal's upload, which is not paced.
- Standbys that follow the owner's segments all the time would remove 1.1 s. They would download and apply every record a second time, so this was not built.

## What failed

| Version | Observation | Change |
|---|---|---|
| The seal was one flow in the window, beside the replay | It took 0.55-0.8 s | Each slot is a flow |
| The pace of resumed requests grew with its use, like an import's | After a hang all shards are ready at once, and the p99 was 102 ms | A constant pace: 48 ms, measured together with the row above |
| The window's minimum followed the latency alone | In 1 of 1,580 seeds a node that had started with a faulty clock claimed no shard. Latencies of 0 make the limit 0, which is the probable cause | At least one download |
| The window applied to all page fetches | 1,500 cold updates of one database took 7 s, against 1.6 s | Only during a takeover. The window was not full in that time: dry runs had stopped, probably because later writes held all their permits. Those are now taken in the order of arrival |

## Single pages, and shorter queues

On real processes, a cold takeover still took 3.7-3.9 s, and bystanders had a p99 of 31-57 ms. The owners' phase traces, in periods of 200 ms after the freeze, and a profile of those seconds showed what they waited for:

| Period | The bystanders' wait | Cause | Change |
|---|---|---|---|
| Replay | Store phase of 30-50 ms, in waves | A download of 1 MiB counts in the window, but has only 64 KiB in the link's queue. So the window grew to megabytes, and then admitted that much in small reads | Downloads in the window are split into parts of 64 KiB |
| Replay | 3.5 ms of queue throughout | The window's target was 1.1 times the log's p90 | The p90 itself |
| Seal | Median of 21-24 ms on the sealer | Its last segments were not paced | They are awaited uploads |
| Resumption | Store phase of up to 120 ms | The burst raised the demand and the backlog, which raised the pace, also its own | Both averages stand still, and the inherited backlog waits, for twice the burst's length. The log repeats only overdue records meanwhile |
| Resumption, cold | Load phase of up to 1.3 s | Whole databases and blocks of 32 KiB, more bytes than all records | While downloads wait for the window, a miss fetches only its page, and only databases up to 64 KiB are fetched whole |

The simulator has the link but no processor time. These are single events of seed 0, in a build with a switch for each change, which held only the slower average during the burst. Times are in ms from the fault.

| Undone | Fault | 90% | Last | Pages (MB) | Bystander p99 |
|---|---|---|---|---|---|
| Nothing | Kill | 1,491 | 1,668 | 11 | 22.8 |
| The lower target | Kill | 1,503 | 1,606 | 13 | **25.7** |
| Parts | Kill | 1,430 | 1,728 | 14 | 22.3 |
| The paced seal, here of only 4 MB | Kill | 1,525 | 1,702 | 11 | 21.7 |
| Resumption at 80% of the pace | Kill | 1,508 | 1,685 | 11 | 21.7 |
| Nothing | Hang of the log | 2,216 | 2,317 | 29 | 23.8 |
| Fewer repeats | Hang of the log | 2,231 | 2,319 | 28 | 24.8 |
| Nothing | Pause, cold | 1,850 | 3,400 | 83 | 29.9 |
| Single pages | Pause, cold | **3,117** | 3,573 | **167** | 22.6 |

So only single pages and the lower target have a clear gain of their own there. The evidence for parts is from real processes: the waves during the replay, with medians of up to 44 ms, were in the run before that change and in none after it.
Other cold events of the simulator ended after 2.1-3.2 s, with a p99 of 25-50 ms. In those over 3 s, a few databases were far behind the 90%, for a cause that was not examined.

On real processes, cold pauses took 2.3-3.2 s in nine events of successive builds, one of them over 3 s, against 3.7 s. All ran on 12 cores of a machine whose other 20 were saturated.

### What failed

| Version | Observation | Change |
|---|---|---|
| Single pages, with 128 first requests at a time | The cold node ran 139 threads, a fifth of their time went to zeroing fresh huge pages, and bystanders waited 70-250 ms for a core: a p99 of 122-301 ms | 50 at a time, and whole fetches up to two blocks instead of one: 68-115 ms |
| A limit of 500 ms on the delay of a resumed request | By the code, all further ones resume at once | The pace rises with the square of the queue |

### What still stands in the way

**On real processes the bystanders' p99 did not improve: 30-84 ms after a kill, and 68-134 ms beside a cold successor, which is worse than before.** The replay now keeps them under 25 ms, but the resumption does not.
A cold successor used to spread it over 2.5 s, and now needs about one. Two causes remain:

- The pace applies when a request arrives. Those that then wait for a page or behind a busy database's write lock reach the log together, with up to 130 ms of queue.
  Pacing at the write lock, or by the log's bytes in flight, would close that loop. It was not built.
- A successor needs 2-3.5 cores in that second, for first accesses, dry runs and fresh memory. The two survivors shared eight.

After the kill of a zone, the builds before and after these changes ran back to back, with six nodes on 12 cores. Both kept the bystanders' median at 13 ms during the seal and the replay, and both had 48-62 ms for the 0.8 s of the resumption,
with 16-83 ms in the upper quartile of the execution phase. Those links are unlimited, so that wait is for cores.

The benchmark's next fault after a cut from the store comes before the node has refilled. A hang of the log in that state, of a node with 1.4-1.5 times its share, took 6.2 s, and 5.0 s in the last build.

The manual's rows for 10,000 databases and for two nodes preceded the last change, which delays the inherited backlog.

With six nodes of 3,000 databases on 12 cores of a saturated machine, the kill of a zone took 1.8 s, at a bystander p99 of 186 ms, and then 26 ms. The manual's run on 32 quiet cores had 17 and 16 ms, so those waits were for cores.
