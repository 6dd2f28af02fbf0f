# Figures of the builds from 0.2.0 to 0.4.2

[Performance](../docs/performance.md) has the current figures and their method. Misses of the targets of that time are in bold.

## Limited links

Three nodes take the standard load for ten minutes. Each has its own link to the store, which adds 3 ms to a request but not to the floor.
Each run had one virtual machine of only 8 cores for all processes, at `9783085`. Cells are the range of five runs at 60 MB/s, and of three at 35 MB/s.
No commit failed, no node lowered its weight, and the final checks found every commit.

| Link | Inserts | Commit p99 (ms) | Floor p99 (ms) | Bytes uploaded per payload byte (target 3.2) |
|---|---|---|---|---|
| 60 MB/s (target 20 ms) | 40% | **21.1-30.1**, and **154** on a starved machine | 11.1-13.4, and 46 | 3.17, and **3.22** |
| | 80% | **20.7-35.2** | 11.0-14.6 | 3.00-3.01 |
| 35 MB/s | 40% | 52.6-91.9 | 12.1-27.4 | 3.16-3.18 |
| | 80% | 48.3-50.7 | 12.7-13.4 | 3.00 |

The p99 follows the host's scheduling delays, which the floor shows. Shorter runs of 80-100 s with a floor of 10.5 ms had 19.2-**20.5 ms**.
Two runs of ten minutes side by side on the 32-core machine had **37 ms**, with a floor of 16.8 ms and a generator that lagged by 4 ms.

```sh
LINK_RATE=35MB bench/run-case limited-links --insert-percent 80
```

## Capacity per core

One node on 4 cores takes half of the rates that are the targets for 8: `flotilla-load ARGUMENTS --local 1 --node-cpus 0-3`, with the
store and the generator on 8 other cores. Each figure is one run of a `release` build of `1c6b75e`, with 2,000 active databases,
while the rest of the machine was in use. No run had a violation.

| Arguments | Time | p99 (ms) | Floor p99 (ms) | CPU per request (µs) |
|---|---|---|---|---|
| `standard --commit-rate 15000` | 120 s | **21.2** | 10.6 | 192 |
| The same with `--zipf-exponent 0.6 --insert-percent 90` | 60 s | 17.6 | 11.8 | 160 |
| The same with `--zipf-exponent 1.2`, two runs | 120 s | **69, 308** | 11.9, 11.6 | 204 |
| `standard --read-rate 30000 --commit-rate 100 --import-concurrency 0` | 120 s | Reads 12.5 | 10.5 | 76 |
| The same at 20,000 reads/s, with `--tables 2`; `--tables 100` | 20 s | Reads 11.1; 11.4 | 10.2; 10.3 | 68; 80 |
| `standard` | 30 s | Commits 13.3, reads 10.7 | 10.2 | 290 |
| `application` (target: within 1 ms of `standard`) | 30 s | **Commits 17.8, reads 12.2** | 10.4 | 123 |
| `hot --rate 500 --counters` | 30 s | 22.7 for three requests | 10.2 | 315 |

One database with 5,000 commits/s had a p99 of 14.8 ms, with and without `--idempotency-keys`, at a floor of 10.2 ms. In a second pair
of runs it had **27 and 32 ms** at a floor of 14.0 ms (`hot --local 3 --rate 5000 --duration 60s --databases 4000`, at `9783085`).

## Capacity and interference

Each row is one run. These three ran at `408bcd2` on the contended host, on one node with 8 cores, without a violation.

| Command | Result | Target |
|---|---|---|
| `bench/run-case one-node --commit-rate 25000` (120 s) | **19,100 commits/s, 23% refused**; 338 µs per commit; 1.7 GB; floor 19.8 ms | 30,000/s at a p99 of 20 ms |
| `DURATION=30s bench/run-case reads --read-rate 40000` | **57% of the reads refused, and 36% of 100 commits/s failed**; floor 24.1 ms | 60,000/s at 1.3 × floor |
| `flotilla-load memory-pressure --local 1 --duration 60s`, pinned like `one-node`, in a cgroup of 4 GB | Peak resident size 1.8 GB, no OOM kill; no bystander commit failed, and their p99 was **36.6 ms**; floor 21.5 ms | 4 GB; 20 ms |

These ran for 8-40 s at earlier commits, with 4,000 databases per node unless stated.

| Case of `bench/run-case` | Commit | Result | Target |
|---|---|---|---|
| `whole-fleet` on 4 nodes, 2,500 databases per unit of `--scale` | `f3c3a64` | **Saturated, 3.6% failed**; 470 µs per commit | 60,000/s at a p99 of 20 ms |

## Overload

```sh
taskset -c 13-19 flotilla-load overload --local 1 --node-cpus 10 --store-cpus 11-12 --node-flags=--shard-count=25 \
  --databases 200 --active 200 --zipf-exponent 0 --commit-rate 100 --read-rate 100 --import-concurrency 0 \
  --threads 6 --duration 40s --heavy-databases 500 --capacity 7000 --factor 2    # or --reads --capacity 12000
```

A node on one core sustains about 7,000 commits or 12,000 reads a second. For 20 s, 500 heavy databases get a multiple of that over
at most 10,000 connections, beside 200 light ones with their own connections. Each row has three runs on otherwise idle cores of
a shared host, in which the generator's lag had a p99 under 7 ms. The targets are 80% of the capacity, and a light p99 under 50 ms.

| Offered | Goodput per second | Share of the capacity | Light commits: p50 (ms) | p99 (ms) | Light requests failed, of 4,000 |
|---|---|---|---|---|---|
| 14,000 commits/s | 6,112; 5,815; 5,279 | **75**-87% | 20-22 | **118; 135; 132** | 0 |
| 35,000 commits/s | 7,788; 6,130; 5,150 | **74**-111% | 18-22 | **140; 176; 1,114** | 1; 1; 0 |
| 24,000 reads/s | 9,266; 8,100; 9,911 | **68**-83% | 10 | 22; **66; 69** | 0 |
| 60,000 reads/s | 12,515; 13,015; 8,943 | **75**-108% | 10-11 | **185; 8,110; 220** | 0; 43; 2 |

The node [delays its refusals](../docs/limits.md#delayed-refusals), so the excess queues in the heavy tenants' client. Their accepted requests have
a median of 5 to 10 s from the scheduled time, and many others reach its timeout of 10 s. With `--share-connections`, light tenants
wait in that queue too: their median was **2.4 s** in one overload of 10 s at 14,000 commits/s.

## Degraded nodes

```sh
DURATION=40s bench/run-case degraded --local 4 --case CASE --databases 3000 --active 2000 --commit-rate 1000
```

Each [case](../testing/load/README.md#degraded-nodes) ran three times with 40% inserts and three times with 80%, at `9783085`, on virtual machines of 8 cores.
No commit failed. The targets are 3 s for shedding, which was sampled every second, and then a p99 under 20 ms.

| Case | Weight 0 after | No shard left after | p99 from 3 s on (ms) | Floor p99 (ms) |
|---|---|---|---|---|
| `quarter-link` | 2 s | 3 s | 14.3-**22.1** | 11.1-15.0 |
| `three-quarter-link` | 3-**4 s** | 3-**4 s** | 13.6-**22.0** | 11.4-14.2 |
| `delay` | 2-3 s | 2-3 s | 14.2-**21.4** | 11.2-16.4 |
| `starved`, five runs | 2-3 s | 3-**4 s** | 14.1-**96** | 11.1-20.9 |

In the sixth run of `starved`, the host starved all processes (floor 93 ms), and no node shed. `flapping`, `three-nodes` and `slow-store` have run
only in [the simulator](../testing/simulator/README.md) with this release.

## Other designs on the same store

1,500 writes/s of 1-8 KB, with a 10 MB write every 10 s, alternating on one machine. The other two run inside the
generator, without SQL or HTTP: `cargo run --release --manifest-path bench/peers/Cargo.toml -- slatedb --endpoint URL`.

| System | p99 | p99.9 | Store writes per commit | Bytes per payload byte |
|---|---|---|---|---|
| Flotilla at `47d07a4` | 14.6-14.8 | 15.9-17.9 | 0.24 | 3.4 |
| SlateDB 0.18, durable writes | 226-266 | 326-333 | 0.065 | 1.7 |
| One PUT per commit | 10.6 | 14.6-19.2 | 1 | 1 |

With one PUT per commit, every stall reaches a client. Stalls are 0.1% of requests, so its p99.9 lies at their edge.

## Forty machines on one bucket

Two runs of 0.2.0 and then two of 0.3.0 (`82445ad`, `9783085`) followed each other on one set of machines. Each lasted 320 s, with default
settings apart from the audit log, which was off. Cells have both runs.

### Machines

Firecracker virtual machines on shared AMD EPYC hosts, with 4 GiB for each vCPU. All traffic passes through
user-space tunnels on the machines' own vCPUs, one for each pair of machines. An idle round trip takes 2-3 ms.
Processor speeds vary by a factor of 2. No machine was replaced for being slow.

| Role | Machines | vCPUs each |
|---|---|---|
| Node | 40 | 8 |
| [Test store](../docs/test-store.md), standard latency and stalls | 20 | 7 |
| [Generator](../testing/load/README.md), two nodes' load each | 20 | 4 |

A node's log and layers are on the store machine that it shares with one other node. So a slow store machine slows
both nodes, and every read of their data by a successor.

### Steady load

Latencies and moves are those of the first 140 s, in which no commit failed. The other rows cover the whole run.

| | 0.3.0 | 0.2.0 | Target |
|---|---|---|---|
| Commit p50 (ms) | 20; 20 | 19; 19 | |
| Commit p99 (ms) | **63; 67** | 69; 55 | A third of 0.2.0's |
| p99 of a bare PUT from a generator (ms) | 29; 38 | 35; 31 | |
| Shard moves started per second | **2.2; 1.4** | 7.7; 6.7 | 1 |
| Nodes that lowered their weight | 6; 4 | 36; 34 | |
| Node CPU per commit (µs) | 714; 705 | 610 in the second | |
| Peak node memory (GB) | 2.3; 2.3 | 1.8 in the second | |
| Store requests / writes per commit | 0.43 / 0.21 in both | 0.37 / 0.22 in the second | 0.25 writes |
| Bytes uploaded per payload byte | **3.27; 3.27** | 3.80 in the second | 3.2 |

The machines set the tail. A bare PUT crosses one tunnel, and already takes half of either release's p99. Most commits cross three.
Most moves follow from nodes that give their shards away while their own or their store's machine is slow.

At the list prices of S3 Express One Zone, 12,800 writes and 1.3 GB a second cost about $48,000 a month, without
storage. This load has as many writes, and a fifth fewer bytes. The log's share is inversely proportional to `--batch-interval`.

### Faults at full load

The faults were injected into the continuing load, from 140 s on. Cells are the longest commit through a surviving node.

| Fault | 0.3.0 | 0.2.0 | Target |
|---|---|---|---|
| Two kills, 12 s apart | 0.63 and **1.36 s**; 0.74 and **1.32 s** | 1.48 and 1.85 s; 1.66 and 2.64 s | 1.2 s |
| Pause | 1.07; 2.16 s | 2.02; 3.39 s | 2.5 s |
| Cut from the store | 1.40; 1.88 s | 2.84; 1.56 s | 2.5 s |
| Cut from the peers | 1.79; 1.80 s | 2.05; 1.87 s | 2.5 s |
| 13 nodes killed, and restarted after 30 s | 3.75; 2.78 s | 8.58; 5.11 s | 5 s |
| Three restarts: the time from SIGTERM to the exit | 3.5-4.3; 4.7-**5.5 s** | 4.0-4.7; 4.0-4.7 s | 5 s |

No commit through a surviving node failed. In the slower kills, the seal took 0.7 and 0.9 s. On these machines a process takes
about 1.5 s to exit after its drain. For takeover without tunnels, see [Takeover](../docs/takeover.md).

After the last run, all nodes were killed and restarted with empty caches. The final check found every acknowledged commit in all
400,000 databases, and no wrong row.

## Three zones and capacity before the release

At `65daeae3` and shortly before it.

Six nodes take 9,000 commits a second for 40 s. The test store's nominal 1 ms between zones measures about 2.2 ms.

| Run | Floor p99 | Commit p99 (target 16 ms) | p99.9 (target 18 ms) | Read p99 |
|---|---|---|---|---|
| One run on a quiet host | 10.3 | 14.6 | 15.7 | 12.0 |
| The same for 30 s, with `--stall-probability 0.01` | 12.4 | 14.7 | 17.6 | 12.0 |
| Three runs on another host, with other tenants | 37.3; 13.7; 10.9 | **94.7; 22.8; 16.2** | **128; 32.7**; 17.9 | 90.4; 20.7; 13.6 |

A commit then costs 0.69 store writes, and 4.4 uploaded bytes for each of its payload.

The first four rows are one node of 8 cores with 2,000 small databases and a history of one minute, in three runs of 5-10 s. Longer runs cost more as the data grows.

| Load | Result | Target |
|---|---|---|
| `closed-loop --concurrency 1000` | **41,000-43,000** commits a second | |
| `standard --commit-rate 35000` | p99 **22-26 ms** | 50,000 at 20 ms |
| `closed-loop --reads --concurrency 2000` | **84,000-89,000** reads a second | 120,000 |
| The first with one to five statements and 24 KB databases, once for 45 s | **27,800** commits a second | 50,000 |
| `bench/run-case whole-fleet`: 400,000 databases on four nodes, before the last changes to the request path | **Saturated at 46,000** commits a second; 0.054 store writes each | 60,000 at 20 ms |
