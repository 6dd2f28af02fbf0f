# Takeover

## Problem

A dead node's 10,000 databases must commit again within 2 s. On 3 nodes, each survivor takes 170 shards and 1,000 active,
cold databases, while it keeps serving its own. The first complete version took 5-8 s, and 18 s with databases of 1 MB.

## Design

- **One way to acquire a shard**: claim its manifest when it is released or its owner is sealed. A failure, a planned move,
  a death in mid-takeover and a restart of the cluster all use it.
- **Replay fetches no page.** A diff whose base is in a layer is kept as a diff, and applied on the first read.
- **All orphans of a node are claimed together**, so that each segment index is read once and neighbouring sections merge
  into one request.
- **Requests wait on the node that received them**, and are repeated with a receipt, since no client retries.

Detection is in [failure-detection.md](failure-detection.md), cold pages in [page-cache.md](page-cache.md), and the bound
on replay in [checkpoints.md](checkpoints.md). [docs/takeover.md](../docs/takeover.md) has the current figures.

## What was tried

The runs are `flotilla-load takeover --local 3` in one 8-core VM, unless stated. The changes were measured in groups, so a
figure belongs to one change only where it is a count of that change's own requests.

The first guess was that sealing and replay would dominate. They took 0.9 s of the first 7.6 s. The rest was the first
commits, and [page-cache.md](page-cache.md) has the two changes that brought the total to 2.7 and then 1.8 s.

| Change | Evidence | Result |
|---|---|---|
| A forwarded request that bypasses the owner tells its receiver that the owner is sealed | Requests outran the seal's announcement, so the receiver claimed each shard by itself and read all segment indexes for each | 7,200 segment reads per takeover became 1,600 |
| Sections up to 128 KB apart share a request (was 48 KB); 96 requests at once; sections are copied out of the response | Each request may open a connection, and each buffer is fresh memory | 1,500 reads became 850. No gain in time was visible: `fetch` was 100-230 ms before and 108-564 ms after, on a noisy VM. It is 50-100 ms on 32 cores |
| The sealer writes segments of 1 MB (was 4 MB) | A transfer of 4 MB takes 40 ms | Saves 30 ms by the store's model; within the noise of `seal` |
| Waiting requests resume 60 µs apart | One event woke about 3,000 requests at once | Bystander p99 was 64-104 ms before and 78 ms after a kill: no clear gain in a VM without idle cores. Kept because it overlaps with the claim and the first fetches |
| Repeated requests share reads of their sender's node record | After a pause, every waiting request made one | Not measured by itself |
| The generator spreads its probes over 400 ms, and does not wait for the killed process to end | 2,000 probes in one burst delayed the bystanders, and the wait made probes up to 0.6 s late | A change to the measurement, which still counts from the fault |

### Planned moves

| Version | Longest commit in a rolling restart | Commit p99 meanwhile |
|---|---|---|
| The target starts cold | 1,467 ms | 290 ms |
| The target fetches the source's cached blocks of active databases before the stop; read-ahead by queue length | 228 ms | 33 ms |
| Disk writes behind the read | 146 ms | 31 ms |
| Five later runs | 98-175 ms | 23-37 ms |

The second snapshot before the stop is needed because warming can take 2 s, and all changes of that time would otherwise be
uploaded during the pause. A drain takes 4-7 s.

Giving a returning node the least busy shards left it idle, and the next victim had up to twice its share of the active
databases. An even sample of all load levels fixed that (1,800-2,100 of 6,000), and was then replaced by a choice in
proportion to the load.

## Bystanders

A kill on 3 nodes with 8 cores each, on an idle 32-core guest.

| Version | Bystander p99 (ms) | Takeover (s) |
|---|---|---|
| Before | 29.2, 43.3, 35.2 | 0.90-0.92 |
| Descriptor table sized at start-up ([commit-path.md](commit-path.md)) | 22.0, 21.1, 28.1 | 0.82-0.89 |
| Waiting requests resume 300 µs apart instead of 60, measured together with the scheduling changes there and the transfer window of [congestion.md](congestion.md) | 16.4 | 1.12 |

Each waiting request holds a client connection, so a takeover doubled the descriptor table several times. After that, the
slow bystanders were those of the 0.2 s in which each survivor ran 7,000 cold commits a second. The takeover had a second to
spare, so it now spends 0.25 s of it. The spacing shrinks as the queue nears 2 s, so that a high load is not held back.

On slow links, the queue of a hot inherited database grew for seconds while its pages arrived, and was refused as an overload.
A database's queue is now exempt for 10 s after its shard's claim.

## What is left

[Where a takeover's time goes](takeover-time.md) has since dealt with the first two.

- **The 1 s after a kill on 10 nodes.** Detection takes 0.35 s in which the survivors do nothing. They could read manifests,
  segment indexes and sections as soon as they suspect a node, since all but the last segment exist already. That would hide
  most of `claim`, `fetch` and `replay`, about 0.27 s, at the cost of wasted reads after a false suspicion.
- **Shards wait for the slowest of their claim**, usually one with an import or a hot database. `replay` reached 0.3-0.45 s
  in several 10-node takeovers. Serving each shard as soon as it is loaded would overlap that with the others' first commits.
- **The 1 MB run** moves 2 GB to commit about 64 MB of pages. See the option of single pages in page-cache.md.

## Ten nodes without other load

The earlier 10-node runs shared the machine with builds: the worst of five took 2.13 s after a kill, 2.34 s after a pause
and 6.02 s after a cut from the store. On `ce3342e`, with that work stopped, they took 0.93, 1.50 and 1.43 s, and no commit
through a survivor failed. The seal and hedging changes of `fleet.md` came in between, so the gain cannot be split. A 3-node
repetition was cut off by its own time limit before it printed results.

## Earlier measurements

[Benchmarks](../testing/load/README.md#takeover) describes the method. Three nodes, the test store and the generator shared one 32-core
virtual machine (AMD EPYC). Each row is one event in a short run at `af9ebe5`, with 4,000 databases per node. Misses are in bold.

A takeover's time runs from the fault until the last of the node's active databases has committed. Bystanders are the
databases of the surviving nodes.

| Fault | Takeover | Target | Bystander p99 (target 20 ms) |
|---|---|---|---|
| Kill | 427 ms | 800 ms | **21.8 ms** |
| Pause | 1,031 ms | 1,500 ms | **21.9 ms** |
| Cut from the store | 1,235 ms | 1,500 ms | **35.1 ms** |

A rolling restart had no failed request. Its longest drain took 1.4 s, and its longest commit 39 ms (target 50 ms).

```sh
bench/run-case takeover --local 3 --databases 4000 --fault kill,pause,cut-store --repeat 1
bench/run-case rolling-restart --local 3 --databases 4000
```

### On limited links

Each node has 60 MB/s to the store. The events follow ten minutes of the standard load, in the ten runs that
[Performance](earlier-figures.md#limited-links) describes. No commit through a surviving node failed, and no node was found slow.

| Event among three nodes | Nine runs | The run on a starved machine | Target |
|---|---|---|---|
| Kill: the longest commit | 1.5-2.1 s | 2.8 s | 3 s |
| p99 from 15 s after the kill | 20-**27** ms | **193 ms** | 25 ms |
| The same after the return | 21-**27** ms | **104 ms** | 25 ms |
| The same after a rolling restart | 21-**28** ms | **130 ms** | 25 ms |
| The whole rolling restart: p99; the longest drain | 38-64 ms; 11-13 s | 313 ms; 16 s | |

Four of those 27 settled p99s missed the target. With restarts 5 s apart, the last node drains two thirds of all shards.

Six nodes took five minutes of load and a kill, on the 32-core machine. The releases alternated three times, and each time a cluster with
40% inserts ran beside one with 80%. The floor's p99 was 11.2-12.4 ms.

| | 0.3.0 (`9915cc2`) | 0.2.0 | Target |
|---|---|---|---|
| Steady p99 | **20.9-21.6 ms** | 31-264 ms | 20 ms |
| Kill: the longest commit, median and range | 1.12 s (0.79-**1.54**) | 5.4 s (4.5 to over 10) | 1.5 s |
| p99 from 15 to 20 s after the kill | 21.8-24.6 ms | 40-2,367 ms | 25 ms |
| Failed commits through surviving nodes, in all runs | 0 | 1,831 | 0 |

A database of 2 GB with 200 commits/s on random rows served again after 0.64-0.86 s in five runs, and **1.07 s** in a sixth (target 1 s). It failed no commit.
Its six nodes had a third of the standard load each, on a virtual machine of 8 cores. The other databases took 0.47-0.79 s.

```sh
DURATION=600s bench/run-case faults --events kill,return,rolling-restart
bench/run-case faults-six-nodes --events kill --interval 20s --idle-time 20s
DURATION=300s bench/run-case busy-database --scale 2
```

[Fleet](earlier-figures.md#faults-at-full-load) has takeovers on separate machines. Cuts from peers, high loads and throttled snapshots
were measured only on [0.1.0](released-figures.md#takeover).
