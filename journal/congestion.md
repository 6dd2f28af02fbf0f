# Congestion on the link to the store

## Problem

On separate machines a takeover took 5-10 s or more, and on one machine 1 s. Six nodes with 25 shards each, at full
load, reproduced it ([machines](../docs/fleet.md)). Metrics and TCP counters, sampled every 250 ms, showed:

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

**Not settled:** most clusters that ran a paced build had one or two nodes whose tunnel to the store was saturated at
20-45 MB/s, and p99 at 10 and 40 nodes was 236 and 791 ms, where earlier unpaced runs had 55 and 144 ms. Those ran
on other machines and days, and the worst node's latency rose and fell with its CPU steal (0.3-1.3 vCPUs). But the
comparison above had no such link, so it does not exclude that pacing harms one. Repeat it on such a machine.

## Open

A node whose link cannot carry its load keeps its shards and accepts more. Balancing should weigh log latency. On
such a link, the log should also stop its eager repeats, which are a fifth of a node's uploads.
