# What the fixes after 0.5.0 cost

Release builds of `542d0e42` (0.5.0) and of `9376d45e` alternated three times, without a warm-up, on an otherwise idle virtual machine with 32 cores (AMD EPYC). [A later build](#a-later-build) is at the end.
These are short runs of young clusters. They compare the two builds, and are no evidence for the targets. Each build ran its own test store and generator, and each run had these cases in this order:

```sh
cargo build --release -p flotilla -p flotilla-load
DURATION=45s bench/run-case standard
DURATION=30s bench/run-case takeover --local 3 --databases 4000 --active 2000 --fault kill --repeat 1
DURATION=40s bench/run-case zones --databases 4000 --active 2000
DURATION=30s bench/run-case reads
```

Cells have the three runs in order. Every case exited with 0, and none had a violation or a fenced node. Outside `takeover`, no request failed and no shard moved.

The machine had a high CPU priority, but its host was not quiet: the virtual CPUs waited for it for 14, 38 and 46 s on `542d0e42`, and for 6, 29 and 29 s on `9376d45e`, beside about 1,500 s of CPU time in each run.
The floor's p99 is about 10.4 ms on a quiet host. The first `standard` case of `542d0e42` was disturbed, with a floor of 12.8 ms and a generator that was behind its schedule.

## At the standard load

| 4,518 commits a second | `542d0e42` | `9376d45e` |
|---|---|---|
| Floor p99 (ms) | 12.80, 10.56, 10.50 | 10.62, 10.94, 10.43 |
| Commit p50 (ms) | 10.98, 10.75, 10.69 | 10.85, 10.88, 10.72 |
| Commit p99 (ms) | 17.73, 15.84, 15.30 | 16.51, 17.09, 15.07 |
| Commit p99.9 (ms) | 23.4, 21.3, 20.1 | 21.6, 22.4, 18.8 |
| Read p99 (ms) | 14.56, 12.80, 12.58 | 13.25, 14.24, 12.22 |
| Node CPU per commit (µs) | 520, 475, 462 | 508, 508, 472 |
| PUTs per commit | 0.2440, 0.2442, 0.2441 | 0.2444, 0.2445, 0.2446 |
| Peak node memory (MB) | 1,124, 1,155, 1,107 | 1,116, 1,125, 1,159 |

The median of CPU per commit is 7% higher, and that of the commit p99 4%. Both lie within the range of `542d0e42`, whose upper end is its disturbed run, so these runs neither show nor exclude a cost of that size. PUTs rose by 0.2%.

## Three zones

| 8,997 commits a second | `542d0e42` | `9376d45e` |
|---|---|---|
| Floor p99 (ms) | 11.78, 10.94, 11.10 | 10.85, 10.98, 10.75 |
| Commit p99 (ms) | 17.28, 16.58, 17.22 | 16.38, 17.15, 16.38 |
| Commit p99.9 (ms) | 22.0, 19.9, 22.1 | 19.4, 21.1, 19.4 |
| Read p99 (ms) | 14.72, 14.11, 14.82 | 13.79, 14.59, 13.89 |
| Node CPU per commit (µs) | 613, 597, 613 | 594, 645, 596 |
| PUTs per commit | 0.6818, 0.6818, 0.6816 | 0.6821, 0.6822, 0.6818 |

## After a kill

| One kill in each run, without limited links | `542d0e42` | `9376d45e` |
|---|---|---|
| Takeover (ms) | 1,515, 919, 900 | 928, 1,097, 1,033 |
| Bystander p99 (ms) | 17.9, 20.8, 18.4 | 17.0, 18.9, 19.5 |
| Failed commits through survivors | 0, 0, 0 | 0, 0, 0 |
| All failed commits | 56, 48, 47 | 66, 48, 42 |
| Failed reads | 5, 3, 4 | 7, 5, 5 |
| Node CPU per commit (µs) | 575, 557, 526 | 570, 554, 581 |

All failures were broken connections, presumably to the killed node. The median takeover is 12% longer, within the range of `542d0e42`.

## At a light load

The case `reads` gives one node 100 commits and 150 reads a second.

| | `542d0e42` | `9376d45e` |
|---|---|---|
| Floor p99 (ms) | 10.43, 10.37, 10.40 | 10.37, 10.59, 10.40 |
| Read p99 (ms) | 11.36, 11.58, 11.62 | 11.62, 12.16, 11.87 |
| Commit p99 (ms) | 11.90, 12.13, 12.51 | 12.48, 13.31, 12.96 |
| Node CPU per request (µs) | 793, 918, 870 | 948, 1,077, 964 |
| PUTs per commit | 1.699, 1.684, 1.692 | 1.699, 1.723, 1.715 |
| Store requests per commit | 3.217, 3.183, 3.203 | 3.235, 3.255, 3.250 |

The median of CPU per request is 11% higher, and that of store requests 1.5%. Their ranges do not overlap. The read p99 is 2.5% higher, and the commit p99 7%. The cause was not examined.

That case alone then alternated four times on a fresh machine of the same kind. Its host was quiet: the virtual CPUs waited for at most 0.2 s in a run. Again, every run exited with 0, without a failed request or a violation.

| | `542d0e42` | `9376d45e` |
|---|---|---|
| Floor p99 (ms) | 10.27, 10.24, 10.30, 10.27 | 10.24, 10.27, 10.30, 10.27 |
| Read p99 (ms) | 11.04, 10.88, 11.07, 11.10 | 11.04, 11.17, 11.30, 11.04 |
| Commit p99 (ms) | 11.36, 11.55, 11.55, 11.62 | 11.58, 11.81, 11.68, 11.39 |
| Node CPU per request (µs) | 691, 653, 785, 773 | 694, 812, 826, 725 |
| Store requests per commit | 3.209, 3.192, 3.215, 3.222 | 3.224, 3.243, 3.247, 3.259 |
| PUTs of the key class `other` | 701, 689, 710, 711 | 738, 765, 764, 772 |
| GETs of that class | 0, 1, 1, 1 | 74, 74, 73, 74 |
| DELETEs of that class | 0, 0, 0, 0 | 29, 29, 29, 29 |

Here the median of CPU per request is 5% higher, with overlapping ranges, and the medians of both p99s differ by less than 1%. So the size of the CPU cost is uncertain, although `9376d45e` used more in six of the seven pairs.
The additional store requests repeat: 1% in total, from about five more a second in the class `other`. They were not traced to a commit.

## A later build

`542d0e42` and `3028d00f` alternated three times on the same kind of machine, with four shortened cases in 440 s. Their flags were not kept.
The host was not quiet: the virtual CPUs waited for 4, 34 and 122 s on `542d0e42`, and for 207, 134 and 107 s on `3028d00f`. The output's filter dropped the latencies of the first three cases, so **the young commit p99 and the takeover time were not compared.**
No case had a violation, and requests failed only beside the kill.

| | `542d0e42` | `3028d00f` |
|---|---|---|
| `standard`: node CPU per commit (µs) | 428, 419, 470 | 419, 443, 471 |
| The same: store requests per commit | 0.367, 0.368, 0.367 | 0.372, 0.371, 0.374 |
| `application`: node CPU (µs) | 2,059, 2,115, 2,058 | **2,438, 2,451, 2,262** |
| A kill: failed commits through survivors | 0, 0, 0 | 0, 0, 0 |
| The same: worst bystander p99 (ms) | 26, 27, 43 | 25, 26, 61 |
| `full-cache-zones`, first minute: commit p99 (ms) | 72, 72, 72 | **61, 61, 61** |
| The same, second minute | 74, 107, 75 | 72, 71, 72 |

The application workload takes 10-19% more processor time. The cause was not examined.

In the last case the data was 3.1 and then 4.0 times the cache, and 1.4% and then 5% of the requests waited for a page. [Six minutes](../docs/performance.md#a-full-cache) had 0.5% and 16 ms at 3.2 times.
The shorter run has a smaller cache beside as many active databases, which may explain that. A regression is not excluded, since the longer case was not repeated.
