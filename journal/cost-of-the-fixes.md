# What the fixes of 0.4.0 and 0.4.1 cost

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

CPU per commit is 10% higher. A separate run attributes 6% to [the end of shared statements](statement-cache-timing.md). The peak throughput was not measured again, and is probably lower by as much.

### With an outage of 8 s

The second case with `DURATION=10s`, `--databases 2000 --interval 5s --restart-interval 2s --throttle-duration 10s`, and the generator's `STORE_OUTAGE_DURATION` raised to 8 s. Latencies were not recorded.
No run had a violation or a fenced node.

| Three runs | 0.3.0 | `22c25c5` |
|---|---|---|
| Failed commits in the outage | 0, 1, 2 | 0, 0, 0 |
| In the other events, through survivors | 0, 0, 0 | 0, 0, 0 |
| Node CPU per commit (µs) | 612, 568, 580 | 669, 661, 707 |
