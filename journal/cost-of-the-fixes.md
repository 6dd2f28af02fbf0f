# What the fixes of 0.4.0 to 0.4.2 cost

## At the standard load

`DURATION=30s bench/run-case standard`, on an otherwise idle virtual machine with 32 cores (AMD EPYC). Release builds of 0.3.0 and of `6ddd754` alternated three times.
Cells are the median and the range. No run had a failed request or a violation, and all had 4,519 commits a second and 0.239 store writes for each.

| | 0.3.0 | `6ddd754` |
|---|---|---|
| Commit p50 (ms) | 10.9 (10.9-11.0) | 11.0 (10.8-11.2) |
| Commit p99 (ms) | 17.4 (16.8-17.8) | 16.5 (16.5-17.7) |
| Commit p99 / floor p99 | 1.47 (1.45-1.51) | 1.52 (1.49-1.53) |
| Read p99 / floor p99 | 1.25 (1.19-1.25) | 1.26 (1.26-1.29) |
| Node CPU per commit (µs) | 570 (569-586) | 589 (542-632) |
| Peak node memory (MB) | 888 (878-915) | 872 (866-873) |

Relative to the floor, commits are 3% slower and reads 1%. The ranges overlap, except for those of reads and memory. The peak throughput was not compared.

## Under faults on limited links

`LINK_RATE=60MB DURATION=20s bench/run-case faults --databases 4000 --interval 10s --throttle-duration 15s --events kill,return,rolling-restart,throttle,store-outage`,
on the same kind of machine, in three alternating runs. Cells are the longest commit of each run, in milliseconds. On both builds, every event reported no failed commit and no fenced node,
and no run had a violation. The runs' totals had 37-42 failed requests on 0.3.0 and 41-42 afterwards, presumably those in flight on the killed node.

| Event | 0.3.0 | `b3f189e` |
|---|---|---|
| Kill | 1,461, 1,438, 1,293 | 1,729, 1,392, 1,439 |
| Rolling restart | 250, 376, 581 | 333, 289, 259 |
| Throttled store | 665, 632, 4,449 | 3,272, 3,687, 2,079 |
| Outage of 5 s | 7,002, 6,720, 6,572 | 6,391, 6,395, 6,604 |

## 0.4.1

Both cases again, for `93908e4`, which precedes the corrections that its testers caused. No run had a violation or a fenced node, and no event a failed commit.

| | 0.3.0 | `93908e4` |
|---|---|---|
| Commit p50 (ms) | 11.0 (10.8-11.1) | 10.9 (10.9-11.2) |
| Commit p99 (ms) | 15.4 (14.6-16.0) | 14.6 (14.5-15.3) |
| Read p99 / floor p99 | 1.18 (1.16-1.21) | 1.14 (1.14-1.18) |
| Node CPU per commit (µs) | 630 (560-655) | 690 (658-778) |
| Peak node memory (MB) | 872 (855-915) | 846 (835-863) |
| Longest commit after a kill (ms) | 1,521, 1,397, 1,427 | 1,561, 1,314, 1,415 |
| In a rolling restart | 366, 369, 334 | 287, 335, 188 |
| On a throttled store | 3,518, 542, 1,671 | 777, 2,515, 2,828 |
| In an outage of 5 s | 6,218, 6,715, 6,793 | 5,929, 5,615, 5,783 |

CPU per commit is 10% higher. A separate run attributes 6% to [the end of shared statements](bugs/statement-cache-timing.md). The peak throughput was not measured again, and is probably lower by as much.

### With an outage of 8 s

The second case with `DURATION=10s`, `--databases 2000 --interval 5s --restart-interval 2s --throttle-duration 10s`, and the generator's `STORE_OUTAGE_DURATION` raised to 8 s. Latencies were not recorded.
No run had a violation or a fenced node.

| Three runs | 0.3.0 | `22c25c5` |
|---|---|---|
| Failed commits in the outage | 0, 1, 2 | 0, 0, 0 |
| In the other events, through survivors | 0, 0, 0 | 0, 0, 0 |
| Node CPU per commit (µs) | 612, 568, 580 | 669, 661, 707 |

## 0.4.2

The standard case and the case with an outage of 8 s again, in three alternating runs on the same kind of machine. `4c0c8ce` precedes the release's last corrections,
including one to the detection of stalled logs. No run had a violation or a fenced node.

| Standard load, median and range | 0.3.0 | `4c0c8ce` |
|---|---|---|
| Commit p50 (ms) | 10.8 (10.8-10.9) | 10.9 (10.8-10.9) |
| Commit p99 (ms) | 14.8 (14.6-15.9) | 14.5 (14.5-14.6) |
| Read p99 / floor p99 | 1.15 (1.15-1.16) | 1.14 (1.14-1.15) |
| Node CPU per commit (µs) | 586 (540-587) | 677 (654-678) |
| Peak node memory (MB) | 878 (862-903) | 835 (832-849) |
| Shard moves | 0 (0-0) | 33 (5-33) |

No request failed. CPU per commit is 16% higher, and the ranges do not overlap. The moves are for balance. In three further alternating runs, 0.4.1 made 4-40 and `099546d` 0-22. Their share of the CPU time was not examined.

| With an outage of 8 s, three runs | 0.3.0 | `4c0c8ce` |
|---|---|---|
| Failed commits in the outage | 19, 0, 0 | 0, 1, 0 |
| In the other events, through survivors | 0, 0, 0 | 0, 0, 0 |
| Longest commit after a kill (ms) | 843, 1,187, 1,245 | 1,048, 969, 1,258 |
| After the node's return | 325, 274, 357 | 362, 287, 277 |
| In a rolling restart | 781, 487, 686 | 357, 313, 353 |
| On a throttled store | 570, 2,089, 7,927 | 3,281, 3,481, 3,560 |
| In the outage | 10,001, 9,944, 9,900 | 8,781, 10,001, 8,857 |
| Commit p50 of the whole run (ms) | 17.2, 17.2, 17.4 | 17.5, 17.5, 17.4 |
| Commit p99 of the whole run (ms) | 7,864, 7,963, 7,946 | 7,913, 7,897, 7,946 |
| Commit p99 before the first event (ms) | 19.8, 19.4, 20.1 | 20.2, 19.7, 19.7 |
| Node CPU per commit (µs) | 629, 585, 572 | 653, 675, 648 |

The commits that failed in the outage reached the client's timeout of 10 s. Another 33-42 commits of each run on 0.3.0, and 36-38 on `4c0c8ce`, lost their connection to a stopped node, and 6 reads of every run lost theirs.
The second run of `4c0c8ce` counted two takeovers, and all others one. CPU per commit is 12% higher. In all six runs, the generator warned that it was behind its schedule, so the latencies include some of its lag.
