# Figures of the released build

These were measured on `47d07a4` or earlier, against the targets of that time, on a 32-core virtual machine (AMD EPYC)
unless stated. [Performance](../docs/performance.md) has the current figures.

## Commits

One 32-core machine, 8 cores per node, default settings. Each cell has three runs.

| Three nodes, 4,500 commits/s, 120 s | Runs | Target |
|---|---|---|
| Commit p99 (ms) | 14.9, 14.3, 14.2 | 20 |
| Floor p99 (ms) | 10.7, 10.4, 10.4 | |
| Commit p99 / floor p99 | 1.39, 1.38, 1.37 | 1.4 |
| Commit p99.9 (ms) | 17.9, 16.1, 16.0 | 18 |
| Read p99 / floor p99 | 1.14, 1.10, 1.10 | 1.15 |
| Other databases' p99 during an import, above that without (ms) | **1.22, 1.03**, 0.83 | 1 |
| Longest 10 MB import (ms) | **1,032**, 181, 167 | 500 |
| Store writes / requests per commit | 0.242 / 0.34 | 0.25 writes |
| Bytes uploaded per payload byte | 3.6-3.7 | |
| CPU per commit; peak memory | 656-671 µs; 1.4 GB | 2 GB |

The first run's machine was noisier. A node slows its large uploads whenever its log is delayed, whatever the cause,
which probably explains that run's slow import.

| One node, 15,000 commits/s, 20 s | Runs | Target |
|---|---|---|
| Commit p50 (ms) | 10.9, 11.0, 11.0 | |
| Commit p99 (ms) | 14.4, 15.0, 14.6 | 20 |
| Floor p99 (ms) | 10.4, 10.5, 10.4 | |
| Store writes per commit; bytes per payload byte | 0.090; 4.0 | |
| CPU per commit; peak memory | 303-314 µs; 1.4 GB | |

The node uses about 5 of its 8 cores at this rate. The backlog limit, not `--snapshot-period`, then paces the
snapshots, so each shard has several in a run.

```sh
taskset -c 24-31 flotilla-load standard --local 3 --node-cpus 0-7 --node-cpus 8-15 --node-cpus 16-23 --store-cpus 24-31 --duration 120s
taskset -c 16-31 flotilla-load standard --local 1 --node-cpus 0-7 --store-cpus 8-15 --commit-rate 15000 --duration 20s
```

## Fleet

These ran on separate small virtual machines, whose user-space network tunnels limited them: the network path of a
commit alone had a p99 of 63 ms at 40 nodes. Their build lacked today's
handling of slow links. Fleet has the evidence, the faults and the method.

| Nodes | Commits/s | Commit p50 / p99 (ms) | CPU per commit | Peak node memory | Store requests / writes per commit |
|---|---|---|---|---|---|
| 3 | 4,500 | 15.8 / **34** | 710 µs | 1.2 GB | 0.34 / 0.24 |
| 10 | 15,000 | 21.6 / **236** | 1,008 µs | 1.9 GB | 0.32 / 0.23 |
| 40, for 6 minutes | 60,000, **0.2% refused** | 22.9 / **791** | 972 µs | **2.2 GB** | 0.33 / 0.23 |

At 40 nodes, S3 Express One Zone would cost $51,300 a month, without storage.

## Variations

These ran on 8-core machines that also held the store and the generator, with one node that has a third of the
shards and forwards nothing. Cells are the range of three runs, in ms.

```sh
flotilla-load standard --local 1 --node-flags "--shard-count 341" --databases 4000 --active 2000 --duration 40s
```

| Added option | Commit p99 | Commit p99.9 | Floor p99 | Read p99 |
|---|---|---|---|---|
| None | 14.0-14.2 | 15.2-15.8 | 10.4-10.5 | 11.1-11.3 |
| `--stall-probability 0.01` (target: 16) | 14.3-14.5 | 16.3-16.9 | 11-306 | 11.2-11.5 |
| `--store-profile long-tailed` | 18.4-19.5 | 24.5-28.1 | 31.6-34.3 | 11.8-12.7 |
| `--store-profile slow` (50 ms) | 62.3-62.5 | 63.6-63.7 | 60.3 | 55.7-56.3 |
| `--store-profile correlated-stalls` | 217-235 | 302-305 | 217-238 | 209-234 |
| Node flag `--read-lease 1s` (target for reads: 2) | 13.3-13.7 | 13.8-14.5 | 10.2-10.3 | 0.9-1.3 |
| `--import-concurrency 0` | 14.0-14.3 | 14.6-15.4 | 10.4-10.5 | 11.0-11.4 |
| `--import-concurrency 4` | 13.9-14.5 | 16.8-19.3 | 10.4-10.5 | 10.9-11.5 |

When every request stalls at once, no repetition helps. Four imports at once raise a run's p99 by under 0.3 ms
on three nodes with 8 cores each, but the 5% of commits that overlap them have a p99 that is **2.0-3.7 ms** higher.

### Latency against cost

| `--batch-interval` | 1 ms | 2 ms | 3 ms (default) | 4 ms | 6 ms | 8 ms |
|---|---|---|---|---|---|---|
| Commit p99 | 11.5-14.1 | 12.5-13.0 | 13.7-13.8 | 14.7-15.1 | 16.9-17.4 | 19.5 |
| Store writes per commit | 0.67 | 0.35 | 0.24 | 0.18 | 0.13 | 0.10 |
| USD a month for 40 nodes on S3 Express, without storage | 129,000 | 72,000 | 52,000 | 42,000 | 32,000 | 27,000 |

A single node with all 1,024 shards writes more snapshots, and exceeds 0.25 writes per commit at the standard load.

## Beside the standard workload

```sh
taskset -c 16-31 flotilla-load SCENARIO --local 1 --node-cpus 0-7 --store-cpus 8-15 --duration 8s
```

The target is a p99 under 20 ms. Each cell has the p99 of each run, in ms.

| Scenario | Bystanders | The scenario's own requests |
|---|---|---|
| `hot` | 15.0, 15.3, 16.1 | 15.4, 15.9, 16.5 |
| `flood` | 15.0, 15.1, 15.3 | |
| `migration` | 16.9, 17.5, 17.5 | |
| `scans` | 13.6, 13.7, 14.1 | |
| `creations` | 14.1, 14.1, 14.4 | 13.7, 13.8, 14.0 |
| `misbehaving --duration 30s` | 14.4, 14.5, 14.5 | |
| `cold-burst --idle-time 62s --duration 12s` | 14.2, 14.6 | 27.5, 28.2 (no target) |

In `misbehaving`, the node's memory peaked at 1,768 to 1,845 MB. In the other scenarios it stayed under 1,530 MB.

## Files of 1 GB

`flotilla db import`, `db export` and `db fork` ran in turn on a SQLite file of 959 MiB, against the node of
`flotilla-load standard --local 1 --duration 60s`, on 8-core machines that also held the store and the generator.
The table has the worst of three runs, whose floors were
10.4, 12.3 and 13.4 ms. The bystanders' p99 is computed for each second.

| Command | Duration | p99 of the median second | p99 of the worst second |
|---|---|---|---|
| `import` | 14.5 s | 17.9 ms | 22.4 ms |
| `export` | 5.0 s | 17.1 ms | 21.1 ms |
| `fork` | 8.1 s | 18.7 ms | 25.2 ms |

On the machine with the lowest floor, every second was under 20 ms.

## Overload

The node takes about 20,000 commits/s, and is offered 40,000 for 8 s. When offered 23,000, it already refuses some.

```sh
taskset -c 16-31 flotilla-load overload --local 1 --node-cpus 0-7 --store-cpus 8-15 --capacity 20000 --duration 16s
```

| | Range of three runs |
|---|---|
| Commits/s | 20,800 to 23,000 |
| Accepted share of the busiest 1% of databases | 20 to 35% |
| Accepted share of the others | 76 to 87% |
| Time to a refusal, p50 and p99 | 5 to 9 ms, 0.36 to 0.60 s |
| Accepted commits, p50 and p99 | 23 to 32 ms, 0.39 to 0.73 s |
| Recovery | 0.11 to 0.19 s |
| Peak memory | 1,843 to 1,991 MB |

The node was never fenced. Requests wait during the first 0.8 s, in which an overload cannot be told from a burst.
Each refusal still costs a socket read and a write, so throughput falls as the excess grows further.

## Takeover

Benchmarks describes the method. The standard workload, the standard test store and all nodes ran
on one otherwise idle 32-core virtual machine (AMD EPYC). Three nodes had 8 cores each; ten shared all cores with the store
and the generator. No run had a violation. Misses are in bold. Rows from a single run predate the
handling of slow links.

A takeover's time runs from the fault until the last of the node's active databases has committed. A row has five takeovers
of one run, or else one. Where a row has several runs, one of them recorded only its worst takeover. Bystanders are the databases of the surviving nodes.

| Nodes | Fault | Best | Median | Worst | Target | Bystander p99 (target 20 ms) |
|---|---|---|---|---|---|---|
| 3 | Kill, in two runs | 1.10 s | 1.13 s | 1.32 s | 2 s | 16-**26** ms |
| 3 | Pause, in four runs | 1.45 s | 1.58 s | **2.08 s**; 1.73 s in three runs | 2 s | 15-**22** ms |
| 3 | Cut from the store, in two runs | 1.71 s | 1.78 s | 1.91 s | 2 s | 18-19.8 ms |
| 3 | Cut from peers, whose traffic passes a proxy | 1.39 s | 1.40 s | 1.53 s | 2 s | 19-**23** ms |
| 3 | Kill; 2,000 active databases of 1 MB per node, and three of 1 GB | 1.12 s | 1.34 s | 1.39 s | 2 s | 18-**30** ms |
| 10 | Kill | 0.85 s | 0.91 s | **1.004 s** | 1 s | **28-53** ms |
| 10 | Pause | 1.40 s | 1.51 s | 1.64 s | 2 s | **36-54** ms |
| 10 | Cut from the store | 1.43 s | 1.55 s | 1.79 s | 2 s | **30-45** ms |
| 3 | Kill at 10,000 commits/s per node | 1.74 s | 2.37 s | 2.72 s | 5 s | **34-458** ms |
| 3 | Kill at 15,000 commits/s per node, twice | 2.51 s | | 3.20 s | 5 s | Over 1% refused |
| 3 | Kill; snapshots throttled to 1 MB/s | | | 1.35 s | 5 s | Throttled |
| 3 | Kill, and a second kill 400 ms later | | | 2.11 s | 5 s | 19 ms |

```sh
three="--local 3 --node-cpus 0-7 --node-cpus 8-15 --node-cpus 16-23 --store-cpus 24-31"
measure() { taskset -c 24-31 flotilla-load takeover $three "$@"; }
measure --fault kill,pause,cut-store --duration 120s --interval 8s
measure --fault cut-peers --duration 45s --interval 8s
measure --databases 2000 --active 2000 --database-size 1MB --large-databases 3 --duration 45s --interval 8s
flotilla-load takeover --local 10 --fault kill,pause,cut-store --duration 90s --interval 3s
measure --commit-rate 10000 --duration 15s --interval 3s
measure --commit-rate 15000 --duration 15s --repeat 1
measure --throttle-checkpoints 1MB --duration 70s --repeat 1
measure --second-kill-after 400ms --duration 42s --repeat 1
```

### Misses

- **Bystanders on 3 nodes** exceeded 20 ms in 12 of 35 takeovers at the standard load. They share their node's cores and
  downloads with the replay and with about 1,000 first commits.
- **One run of 15 further takeovers** had the pause of 2.08 s, and a worst bystander p99 of 334 ms. The cause is unknown.
- **Ten nodes** saturate the machine. Over the whole run, the floor's p99 was 15.6 ms and the generator's lag 2.3 ms.
- **At the high loads**, the survivors are at or over their capacity, and refuse part of the waiting commits with 429. At
  the standard load, no commit that was sent to a surviving node for a moving database failed.

A survivor's memory peaked at 1.8 GB at the standard load, at 2.2 GB when throttled or left alone, and at 3.1 GB at the high loads.

### Other targets

| Measure | Result | Target | `flotilla-load` arguments |
|---|---|---|---|
| Rolling restart: failed commits | 0 in three runs | 0 | `rolling-restart $three --duration 10s --interval 2s` |
| Rolling restart: longest commit | 77-90 ms in five runs; a drain takes up to 5.9 s | 150 ms | The same, and twice with `--duration 45s` |
| First query at 1 MB, p99 | 15 ms in one run | 50 ms | `cold-query --local 1 --idle-time 62s --duration 24s --rate 100` |
| First point query at 1 GB, longest of four | 40 ms | 150 ms | The same |
| An idle database | 620 bytes, no store requests | 4 KB | None: the memory of a restarted node with 1,000 and with 100,000 databases of 1 KB |

One run of `flotilla-load soak --local 3` (8.1 million commits) had no takeover and no failed commit, although builds and tests
overloaded its machine:

| Minute | 5 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|
| Largest node memory (peak 1.44 GB) | 1.3 GB | 1.4 GB | 1.4 GB | 1.3 GB | 1.4 GB | 1.4 GB |
| Descriptors | 2,236 | 2,238 | 2,243 | 2,234 | 2,234 | 2,233 |
| Stored bytes | 4.5 GB | 5.1 GB | 5.4 GB | 5.6 GB | 5.6 GB | 5.7 GB |

Caches and stored bytes grow until the active set has drifted through all databases, which takes 17 minutes. In another
such run, the cache files had 3.7 GB in total after 18 minutes, and 3.8 GB after 24 and 30.

## The figures of 0.5.0

"This release" is 0.5.0. [The manual](../docs/performance.md) has the method.

### The standard workload

Three nodes of 8 cores take 4,500 commits a second for 120 s, on one bucket. This release alternated three times with the previous one, and on another host three times with the first build.
Cells have the range of those runs. The floor's p99 was 10.3-10.4 ms in all.

| | This release | The previous one | This release, other host | The first build | Target |
|---|---|---|---|---|---|
| Commit p99 (ms) | **14.14-14.27** | 14.56-14.62 | **14.30-14.53** | 15.07-15.23 | 1.35 × floor: 14.0 |
| Commit p99.9 (ms) | **17.8-18.4** | 18.0-18.5 | **18.4-18.6** | 17.8-18.2 | 17 |
| Read p99 (ms) | 11.4-11.6 | 11.8-11.9 | 11.6-11.8 | 12.2-12.3 | 1.15 × floor: 11.9 |
| Import p99, 10 MB (ms) | 411-443 | 414-421 | 411-437 | 146-151 | |
| Node CPU per commit (µs) | **408-424** | 620-629 | **433-464** | 678-716 | 300 |
| Store writes; all requests per commit | 0.247; 0.37 | 0.242; 0.44 | 0.247; 0.37 | 0.232; 0.33 | 0.25 writes |
| Bytes uploaded per payload byte | 2.83 | 3.07 | 2.85 | 3.57 | 3.2 |
| Shard moves | 0 | 10-36 | 0 | 0 | 0 |
| Peak node memory (MB) | 1,219-1,230 | 958-991 | 1,230-1,249 | 1,289-1,307 | 2,000 |

The application workload had a commit p99 of 19.5 ms beside the standard one's 18.7, in one run of an earlier build, with one node each on a busy machine (target: within 1 ms).

### Three zones

Six nodes took 9,000 commits a second for 120 s, once. The test store's nominal 1 ms between zones measures about 2.2 ms.

| Floor p99 | Commit p99 (target 16 ms) | p99.9 (target 18 ms) | Read p99 | Store writes per commit | Bytes per payload byte |
|---|---|---|---|---|---|
| 10.6 | 15.9 | **25.4** | 13.8 | 0.69 | 4.5 |

Earlier builds had a p99 of [14.6 ms in shorter runs, and far more on busy hosts](earlier-figures.md#three-zones-and-capacity-before-the-release).

### Interfaces and PostgreSQL

These rows are from earlier builds of this release:

| Load | Result | Target |
|---|---|---|
| `closed-loop --databases 1`, on 4 cores | 14,200 commits a second | |
| `bench/dependent_transactions.py` | 93 transactions a second; a p99 of 26 ms without contention | 50; 30 ms |
| `bench/compare-postgres`, on a busy machine: commits and reads for each CPU second | **1.16 and 0.66** times PostgreSQL 15's | 3 and 2 times |
| The example `measure_interfaces`: node CPU for a 4 KB commit, without TLS and with it | Pipeline 145 and 173 µs; cursor 152 and 176; WebSocket 187 and 221 | |
| The example `measure_replicas`: a pull after one commit to 1 GB | 8-12 KB, at a p99 of 12.3 ms | 100 KB; 30 ms |
| The same: commit p99 beside 10,000 replicas that poll each second, in two runs | 14.7 and 19.8 ms | 20 ms |

PostgreSQL has prepared statements, one table for all tenants, and only its local disk. Build its driver with
`cargo build --release --manifest-path bench/peers/Cargo.toml -p flotilla-postgres-benchmark`.
[The journal](request-path-structure.md#what-stands-in-the-way) names the obstacle to each target.

### Old and large data

One run each, of earlier builds of this release and one node, on virtual machines of 8 cores unless stated.

| Scenario | Result |
|---|---|
| `aged`, an hour on a saturated machine, with a history of one minute | Minutes 10-20 and 50-60: p99 52 and 44 ms, 1.69 and 1.71 GETs per commit; at most 2.2 stored bytes per live byte |
| `long-tail`, 2,000,000 databases | p99: 14.7 ms for warm commits, 33 ms for first ones, 24 ms for creations. Against 10,000 databases: 1.12 times the peak memory, 1.02 times the bytes, 1.08 times the takeover. `verify` takes 23 s |
| A start with an empty cache and that many | 0.65 s, as with 10,000, but at first **1.75 times** the memory |
| `scans --cold`, 4 GB on a link of 200 MB/s | 17.4 s, of which the download needs 15 |
| `restores`, at 100 commits a second | 0.6 s for 10 MB, and at most 6.6 s for 1 GB. Other databases' p99 was 13.9 and 18.2 ms |
| `bucket-loss`, 100,000 databases on three nodes and 32 cores | All served again after 15 s, at most 6.6 s old |
| `archive-outage`, 10 minutes | Commit p99 13.3 ms before, and 13.8 ms during it. The archive caught up in 151 s |
| `soak --archive`, with a history of two minutes | 5.6, 6.3, 6.9 and 6.8 GB stored in the quarters of 10 minutes |

### Separate machines

[Fifteen nodes of 8 cores in three zones](../bench/fleet/README.md) took 60,000 commits a second on 400,000 databases for 110 s, once. With the stores and the generators they had 40 virtual machines, whose traffic passes through
tunnels with a round trip of at least 2 ms. Their hosts stole 1-3 cores of half of the measured nodes. After 63 s, all traffic of one zone's five nodes and its log store was dropped.

| Measure | Result | Target |
|---|---|---|
| Commit p50 and p99 before that | 27 and **183 ms** | 16 ms |
| The first commit of the databases that waited | Half after 4.8 s, 90% after **7.6 s**, the last after **11.7 s** | 5 s |
| Commits through survivors that failed afterwards | **87,000** of 2.8 million, nearly all refused by overloaded nodes | None |
| Commit p99 from 15 s after the loss | **885 ms** | 20 ms |
| The final check | Found all 6.9 million acknowledged commits | |

The journal has [two runs of earlier builds](fleet.md#the-loss-of-a-zone-on-the-smallest-cluster), one with a p99 of about 55 ms on quieter hosts, and [two on forty nodes](where-the-time-goes.md).
