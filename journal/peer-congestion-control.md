# The congestion control of peer connections

## Problem

On 15 machines at 60,000 commits a second, the round trip from a client took 7.6 ms at the median, but the hop from the entry node to the owner 14.4 ms more, on the same network and with half of the cores idle.
A client's connection has one request in flight, and a peer connection many.

**Question for separate machines.** Does the hop wait for its TCP window? Loopback has no round trip to show it. Four nodes with the same rate for each pair can answer it.

## Result

No. Four nodes of 4 cores took 4,600 commits a second on one bucket, for 16 s with each algorithm in turn, twice.

| Algorithm | Window; segments in flight | Commit p50 (ms) | p99 |
|---|---|---|---|
| BBR, the machines' default | 16-18; at most 3 | 15.4; 17.2 | 23; 42 |
| Reno | 15-52; at most 2 | 16.3; 18.1 | 29; 61 |
| CUBIC | 14-55; at most 4 | 18.8; 17.7 | 39; 212 |

My guess was that BBR shrinks the window of a connection that its application limits. It does not, and the p99 grew with each run whatever the algorithm. The kernel's own round trip on those connections was 2-11 ms,
where an idle one takes 1 ms. So the time is probably spent in the tunnels, which run on the nodes' busy cores at both ends of a hop, and at one end for a client. Nothing was changed.
