# Congestion on the link to the store

`link-scheduler.md` describes what has replaced the windows and the pacer below.

## Problem

On separate machines a takeover took 5-10 s or more, and on one machine 1 s. Six nodes with 25 shards each, at full
load, reproduced it ([machines](earlier-figures.md#machines)). Metrics and TCP counters, sampled every 250 ms, showed:

- After a kill, commits took over 10 s, and were slow for 16 s. The dead node's store process retransmitted up to
  4,000 segments a second. One successor fetched its sections for 6.3 s.
- A rejoining node fetched 250 blocks a second, hedged 160 requests a second, and its log uploads took 300-570 ms
  for 25 s. Heartbeats share that path, which explains how a node could be fenced while receiving shards.

A node allowed 96 MB of downloads in flight, on a link that holds about 3 MB. Each request has its own connection
and ends within slow start, so TCP does not limit their sum. Queueing made every request overdue, and each hedge
opened another connection. Blob parts of 1 MB and log slots were read without a size, so they were hedged as if
they were small.

## Downloads

An adaptive window limits the bytes in flight. It shrinks when a transfer is late while the log is delayed too, or
is three times late. Hedges wait longer by four times the recent queueing delay. Blob uploads have such a window too.

| Version, on 6 nodes | Kill: longest commit | Rejoining node's log uploads | Rejoin and drain: longest commit |
|---|---|---|---|
| Before; 4 vCPUs | Over 10 s | 300-570 ms | Over 10 s |
| Window of at least 2 MB, and even successors; 4 vCPUs | Over 10 s, with a second node fenced | 18-22 ms | 8 s; one node's link was saturated throughout |
| At least 4 MB, half of it for prefetches; 6 vCPUs | 4.0 s | Not examined | 0.5 s |

Each row ran on other machines and has several changes, so only the third column isolates the window. A fixed limit
was rejected because one machine needs 1 GB/s for its takeovers, and lateness alone as the signal because a busy
background pool causes it too. Neither was measured.

What remains of a 4 s takeover: 0.3 s detection, 0.6 s seal, 0.3-1.5 s claim and fetch, and 1-2 s in which the
busiest database's pages arrive and its queue runs.

## Uploads

With 25 shards on a node, one snapshot is a burst of 10-40 MB. `--bulk-upload-rate` needed a rate that suits the
load, so it was replaced: each segment or pack is spread over time, and uploads overlap more as they queue, so
none starts over 500 ms late. The same six machines ran each version for 45 s, twice, alternately:

| Version | Commit p99, range of 3 generators (ms) | p99.9 (ms) | Round trip to the store, p99 of each node (ms) |
|---|---|---|---|
| Unpaced | 54-73; 47-56 | 96-116; 74-84 | 34, 12, 15, 61, 13, 14; 30, 8, 30, 34, 10, 11 |
| 40 MB/s for each upload | 84-150; 32-48 | 350-389; 52-65 | 8, 5, 41, 34, 7, 8; 6, 5, 5, 32, 6, 6 |
| 13-40 MB/s, slower while the log is delayed (chosen) | 47-79; 28-37 | 135-161; 47-55 | 9, 6, 35, 35, 7, 9; 8, 5, 5, 18, 8, 8 |

Pacing shortened the queue on five nodes in both rounds, and retransmissions fell from 3-15 a second to 0-2. The
third node was worse in the first round, for no known reason.

Most clusters that ran this build had one or two nodes whose tunnel to the store was saturated at 20-45 MB/s, and p99
at 10 and 40 nodes was 236 and 791 ms, where earlier unpaced runs on other machines had 55 and 144 ms. So pacing was
suspected of harming such a link.

## Slow links on one machine

Network namespaces with a token bucket in a router reproduce that tail in two minutes, without further machines
(`bench/fleet/run-on-slow-links`). They should have come before the 40-node runs. Four nodes had the standard load, which
uploads about 220 Mbit/s each. Cells are commit p99 in ms, from one run each on a shared machine with floors of 11-17 ms.
Shard placement differs between runs. Links that are not named have 1 Gbit/s.

| Version; each adds to the previous | 280 and 480 Mbit/s | 200 and 480 | 120 |
|---|---|---|---|
| Unpaced | 343 | | |
| 13-40 MB/s for each upload, as above | 106 | | |
| One adaptive rate for the node (`e2bafb9`) | 22.5 | 333 | |
| No eager repeats while delayed (`f5f01ad`) | | 35 | |
| Weights, adjusted in the balancing loop | | 68, without the second slow link | 8% refused |
| Weights in their own task; fewer batches and longer move pauses while delayed | | | 29 |
| After the review below | 20.3 | | |

So the suspicion was wrong: pacing helped, but too little. Segments and packs had separate schedules, several uploads
overlapped, and blobs and the snapshots of moves were not paced at all.

**The rate** falls by a quarter when the log queues during an upload, and doubles in 15 s. It settles at 70-150 MB/s on
1 Gbit/s. Its floor is the demand of checkpoints, because a busy processor or a slow store gives the same signal. The cost
falls on imports. In a rolling restart of five nodes on 400 Mbit/s, commit p99 went from 637 to 45 ms, but the median
import from 0.8 to 1.2 s and the longest drain from 21 to 33 s.

**The log alone can collapse a link.** At 120 Mbit/s, the node sent twice what the link carried, and uploads took 20 s.
Any success opens the slot window again, so it does not limit the connections in flight. Eight batches per round trip do.
In that run the weight even rose, because the balancing loop was waiting for its moves and had counted no slow round.

**Weights** have no gain of their own in the table. They are what ends the overload of a link with less than its node's
demand: the 120 Mbit/s node kept 3-6 of 26 shards. A shard limit was rejected without a measurement, because the last
unlimited node could give nothing back. The first reduction came after 5 s, which a takeover reached, and now takes 10 s.

Three alternating runs on an idle machine, before (`4b39f1c`) and after (`75dbcab`):

| | Before | After |
|---|---|---|
| One of four links at 200 Mbit/s: failed commits of 360,000 | 45,467; 11,762; 12,198 | None |
| Its commit p99 (ms) | Over 1% failed | 18.3, 27.0, 21.5 |
| Three nodes on loopback (ms) | 15.5, 14.4, 14.4 | 14.2, 14.3, 14.3 |
| One node at 15,000 commits/s (ms) | 14.5, 13.9, 14.3 | 14.9, 15.1, 14.5 |

The last row also uploads 4.0 instead of 3.7 bytes per payload byte, probably because faster snapshots run more often.

### What a review found

| Fault | Change |
|---|---|
| The rate grew only with uploaded bytes, so a light node stayed slow for over 10 minutes | It grows with time. Commits of up to 512 KiB do not wait for a turn |
| If a store reads faster than it writes, a change from reads to writes looked like a queue for 50 s | Only writes are the signal |
| Imports could use up the hedges of page reads | They have their own |
| A node that is merely 9 ms farther from the store lost most of its shards | It must also be slower than its own best |
| After a slow day, a short delay kept the weight low for hours | The backoff is bounded, and is reset |

The second change at first left the pacer without any signal, and all tests passed. Only the benchmark showed it.
`crates/store/tests/pacing.rs` now does.

## Open

- After the review's changes (`3b204a9`), the 200 Mbit/s benchmark had p99 27.6, 4,440 and 24.3 ms, without failures. The bad run
  left no logs. Check whether its node had more than its share of the load, or whether those changes weakened the weights.
- One of three loopback runs, on a noisy host, had an import of 1.03 s instead of 0.17 s. Blobs may need a minimum rate.
- Warming fills the downlink of a joining node with up to 2 MB: on 400 Mbit/s, a third of its log uploads take over 20 ms.
- A takeover gives a node with a low weight as many shards as any other.
- A link that is only just too slow keeps a p90 below the threshold for weights, and a p99 of 35 ms.
- None of this has run on separate machines, or with another TCP algorithm than BBR.
