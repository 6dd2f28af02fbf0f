# Admission: one policy for each queue

## Problem

Overload was decided in five places, by three mechanisms: a growth detector for each queue, a node-wide detector of runnable
requests, and an adaptive rate limit. The early check searched each body for `"baton"`, and a shard was exempt for 10 s after a
claim. [interference.md](interference.md) and [tenant-isolation.md](tenant-isolation.md) tell how they grew.

| | Before | After |
|---|---|---|
| Mechanisms | 3, the early check, the exemption, and a direct hand-over of the write lock | 1 policy with three triggers |
| Named constants | 26 | 7 |
| Lines without tests | 610 | about 450 |

## Design

The node-wide detector existed because an overloaded node queued in its sockets and its executor, where databases are not
known. Tasks now precede SQL jobs, so requests are read at once and wait in their database's queue, and a database has one
writer among the jobs. That is round robin, and every overload shows as one queue's delay.

| Option | Result |
|---|---|
| CoDel alone: refuse after a standing delay | Not built. 200 clients of interactive transactions stand for 4 s without any overload, and stock clients do not retry |
| An exemption by time after a takeover | Replaced by a clock that stops while the database fetches a page |
| Growth for 2 s, or a share of 8,192 delayed requests; refusal at the head of the queue | The first version. Worse than the release: see below |
| **Also: every delayed queue sheds while another does on a saturated node; refusal at arrival** | Chosen |

`flotilla-load overload --local 1 --databases 2000 --active 2000 --duration 24s --capacity 4500 --import-concurrency 0`, with the node
on two cores of a busy machine, one run each. The last row also has the CPU savings of other modules from the minutes between.

| | Commits/s | Accepted p50, p99 (ms) | Refusal p50, p99 (ms) | Accepted share: busiest 1%, others | Recovery |
|---|---|---|---|---|---|
| Released | 5,560 | 79, 750 | 54, 444 | 0.32, 0.86 | 0.48 s |
| First version | 3,008 | 752, 5,472 | 150, 3,465 | 0.03, 0.66 | 0.85 s |
| Chosen | 6,587 | 28, 520 | 1.7, 1,786 | 0.46, 0.95 | 0.03 s |

The gauges explained the first version: about 300 queues held 3,000 requests. They were just over their share, so they grew
too slowly for the first trigger, and their total was below the second. The slow refusals that remain are the backlog of the first
2 s, in which an overload cannot be told from a burst.

## Two to five times a node's capacity

The target was 80% of the peak goodput, and a p99 under 50 ms for light tenants. **It is missed.** One node on one core got
open-loop load on 500 equal databases over at most 10,000 connections, beside 200 light ones with 100 requests/s. Its capacity
varied with the machine's other work (load average 20 to 45): about 4,000 to 5,000 commits/s, or 8,000 to 9,000 reads/s.

`perf` at 20,000 commits/s was flat: 30% in the kernel for the request threads, 9% in `serde` (each refused body was parsed
twice), and 7% in HTTP. A light tenant's job also waited behind up to 5 jobs of each busy database.

Three runs of 15 s, with the variants at the same time on rotating cores. Latencies are those of light tenants' commits.

| Offered | Variant | Goodput/s | p50 (ms) | p99 (ms) |
|---|---|---|---|---|
| 9,000 commits/s | Before | 2,360; 880; 3,963 | 370; 1,249; 128 | 1,966; 2,458; 1,348 |
| | Low priority for jobs of busy databases | 2,583; 3,821; 1,808 | 56; 28; 189 | 1,585; 752; 2,073 |
| | **Also: refusal without parsing** | 3,872; 3,877; 4,094 | 31; 31; 35 | 1,122; 733; 1,028 |
| 22,000 commits/s | Before | 1,829; 1,257; 1,690 | 1,061; 1,114; 940 | 1,974; 1,839; 1,806 |
| | Low priority | 1,786; 1,221; 1,154 | 897; 1,176; 1,241 | 1,757; 2,064; 2,236 |
| | **Both** | 1,853; 1,850; 1,831 | 963; 819; 725 | 1,602; 1,384; 1,524 |
| 18,000 reads/s | Before | 1,933; 2,025; 2,319 | 3,080; 2,253; 2,122 | 8,520; 5,833; 5,521 |
| | Low priority | 2,431; 2,261; 4,492 | 694; 616; 29 | 1,569; 1,253; 698 |
| | **Both** | 4,655; 2,138; 4,185 | 233; 543; 22 | 948; 1,130; 625 |
| 45,000 reads/s | Before | 3,936; 3,071; 2,035 | 1,331; 1,683; 2,073 | 2,834; 4,047; 4,801 |
| | Low priority | 2,817; 2,032; 2,782 | 557; 567; 483 | 975; 1,425; 1,098 |
| | **Both** | 3,997; 2,387; 2,397 | 484; 547; 651 | 1,030; 1,135; 1,102 |

The generator fell behind by up to 7 s at 22,000 commits/s and 30 s at 45,000 reads/s, so those rows overstate both rates.
With both changes at 9,000 commits/s, the first 4 s account for the p99: the node accepts 9,000 connections and sheds its backlog.
A stall of the store for 5 s, at 1,500 commits/s on two cores, refused nothing in three runs with or without the changes.

| Other option | Result |
|---|---|
| 64 or 1,000 tasks for each job, not 16, so that sockets are read sooner | One run each: 558 and 568 commits/s of 22,000, and a light p99 of 1.1 and 3.0 s. Rejected |
| Delay each refusal, so that a client's pool of connections limits its rate | Not built. Clients without such a limit would take all of the node's connections |

At five times the capacity, 80% needs a refusal that costs a twentieth of a commit, about 10 µs. At 10,000 requests/s on
loopback, `writev` alone took 22% of the core, or 22 µs per response. Only a limit in front of the node can meet that target.

## Known limits

- A queue that does not move, behind a transaction or an outage, sheds nothing. Its bounds are 30 s and 16,384 requests.
- A fixed number of clients can be refused if another database is shed while the node is saturated.
- A processor that is starved for over 2 s is an overload.
