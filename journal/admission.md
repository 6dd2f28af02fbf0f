# Admission: one policy for each queue

[overload.md](overload.md) has replaced the clock that stops, the rule for busy databases and the rate of refusals.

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

The target was 80% of the peak goodput, and a p99 under 50 ms for light tenants. This first attempt missed it, and [the second](#backpressure) comes close. One node on one core got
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
| Delay each refusal, so that a client's pool of connections limits its rate | Built later: see below. Clients without such a limit would take all of the node's connections |

At five times the capacity, 80% needs a refusal that costs a twentieth of a commit, about 10 µs. At 10,000 requests/s on
loopback, `writev` alone took 22% of the core, or 22 µs per response. So no node that answers every request at once can meet that target.

## Backpressure

`docs/performance.md` has the command: one core, 7,000 commits/s or 12,000 reads/s of capacity, 500 heavy databases over at most 10,000
connections, and 200 light ones. The cores were idle, but the host was not, and equal runs differ by up to a third.

The busy machine was not the cause of the miss. Goodput fell to 1,087 of 10,000 commits/s, and to 3,349 of 16,000 reads/s. Each refusal brought the
client's next request at once, so 10,000 tasks stayed runnable, and every step of every request waited 0.3 s behind them.
A refusal costs about 35 µs, nearly half of it in the kernel, and the rest of the profile is flat. With a refusal at `r` times the cost of a request,
goodput at `k` times the capacity is `(1 - k r) / (1 - r)`. The kernel's part alone gives 48% for commits at `k` = 5, so cheaper refusals were not built.

Backpressure has a second phase, which a short run hides. Once the client's queue reaches its timeout, it sends requests with 0.2 to 0.7 s
left, and each timeout closes a connection. A new connection costs more than a refusal. So these runs last well past the timeout.
One run each; a cell has the goodput per second, and the p50 and p99 of light commits in ms.

| Option | Timeout | 35,000 commits/s | 24,000 reads/s |
|---|---|---|---|
| Before | 10 s | 1,387; 692, 1,360 | |
| Hold each refusal for 3 s | 10 s | 3,537; 50, 1,061 | |
| 64 refusals for each turn of the low-priority jobs | 5 s | 1,548; 811, 1,626 | 9,915; 11, 1,034 |
| Only: jobs run after 16 accepts, and reset connections are dropped unread | 5 s | 1,311; 655, 1,077 | 3,449; 420, 791 |
| 64 refusals, and 16 accepts | 5 s | 5,807; 34, 199 | 6,402; 12, 461 |
| The same, and reset connections are dropped | 5 s | 5,212; 24, 922 | 6,748; 12, 1,401 |
| One refusal for two responses, 16 accepts | 5 s | 6,009; 29, 157 | 11,347; 10, 25 |
| One for two, 4 accepts | 5 s | 6,286; 18, 229 | 10,594; 10, 20 |
| One for one, 4 accepts | 5 s | 6,023; 19, 161 | 6,824; 11, 43 |
| **One for two, 4 accepts, a pause of at most 2 ms** | 3 s | 5,578; 39, 569 | 10,069; 11, 29 |
| The same with 1 accept | 3 s | 6,442; 35, 3,006 | 10,082; 10, 19 |

Neither half suffices for commits. A share of the jobs' turns sent only 200 refusals a second, so that nearly all of the excess timed out, and it depends on the
number of busy databases. Credits from responses do not. With 16 accepts, 14,000 commits/s got 3,932 and 60,000 reads/s got 6,981; with 4 they got 7,358 and 10,268.
The pause is bounded because jobs do not run at a thread limit. The delay belongs to a response and not to a connection, since
a load balancer's next request on it may be another tenant's. A lower priority for connections was not built for that reason.

Three alternating runs of 20 s, with a timeout of 10 s:

| Offered | Goodput before | After | Light p99 before (ms) | After |
|---|---|---|---|---|
| 14,000 commits/s | 3,745; 3,985; 4,500 | 6,112; 5,815; 5,279 | 1,081; 616; 188 | 118; 135; 132 |
| 35,000 commits/s | 1,412; 1,146; 1,187 | 7,788; 6,130; 5,150 | 1,221; 1,499; 1,376 | 140; 176; 1,114 |
| 24,000 reads/s | 2,451; 2,236; 2,274 | 9,266; 8,100; 9,911 | 946; 1,073; 901 | 22; 66; 69 |
| 60,000 reads/s | 2,197; 2,654; 2,302 | 12,515; 13,015; 8,943 | 1,018; 924; 1,085 | 185; 8,110; 220 |

Seven of twelve runs reach 80%, and one has a light p99 under 50 ms. Light requests now time out in some runs at five times the
capacity (47 of 24,000), and none did before. The probable cause, also of the worst p99s, is a light client that needs a further connection and finds
the listen backlog full. The node cannot know a tenant before it accepts. Under commits, single seconds also have a p99 of 100 to 300 ms, whose cause was not found.

The costs, from one run each:

| Case | Before | After |
|---|---|---|
| 14,000 commits/s: median of the heavy tenants' accepted requests, in the runs above | 38 to 136 ms | 4.7 to 5.7 s |
| The same with `--share-connections`: goodput; light p50 | 3,680; 22 ms | 5,970; 2,449 ms. With `--max-refusal-delay 0s`: 3,523; 262 ms |
| 18,000 skewed commits/s over one pool, on two cores: goodput; accepted p50; recovery | 9,410; 28 ms; 0.08 s | 10,332; 946 ms; 2.1 s |
| 21,000 commits/s to 10 databases: goodput; light p50 | 530; 82 ms | 6,529; 17 ms |
| 14,000 commits/s, with a pool as large as the node's connection limit: goodput; light p99 | | 2,662; 2.9 s |

An independent check opened 6,000 connections a second to a saturated node on two cores. `/health` took 0.6-2.1 s, and once 11 s, where it had taken 3 ms. HAProxy's
fallback check therefore waits 15 s, and `0s` now also turns off the pacing of accepts. The row above with `0s` still had that pacing.

So the delay is a flag. It is on by default, because without it a node can lose most of its throughput just above its capacity.

## Overlapping requests of a light database

One run had suggested that the scheduler with a queue for each slot raised the light commits' p99 from 55 to 84 ms. That was noise: two copies of one build, at the same time, had 59 and 83 ms.
But their samples showed the cause of the single slow seconds. After the first second, nearly every light request over 100 ms had another request of its database in progress. That made the database busy,
and its job waited 200-290 ms among those of the heavy ones. `overload` as above, for 32 s at 14,000 commits/s; three runs, with the variants of a group at the same time on a contended host; ms:

| An overlapping job has low priority | Overlapping light requests, p90 | Other light requests, p50 | All in the first second, p50 |
|---|---|---|---|
| Always | 372; 192; 264 | 16; 13; 15 | 28; 19; 26 |
| After two, since a job last ran alone | 66; 36; 100 | 23; 16; 20 | 56; 45; 113 |
| After four (`461c4a2c`) | 195; 35; 67 | 29; 19; 24 | 120; 49; 88 |
| Always, in a second group | 158; 195; 211 | 12; 13; 14 | 13; 12; 12 |
| **If another overlapped within 750 ms** | 22; 30; 43 | 14; 15; 15 | 26; 16; 13 |
| Also: no job bypasses the queue while the pool's mean delay is over 2 ms | 27; 29; 40 | 14; 15; 15 | 19; 12; 12 |

The counts failed because a heavy database also runs a job alone now and then, and so got several more. The last row gained nothing, and was not kept.
The light commits' p99 stayed at 70-180 ms, since the first 200 ms of an overload and the host's pauses set it. A light database's third parallel request still has low priority.

## Known limits

- Clients that open connections without a limit get no backpressure, and neither do WebSockets.
- An overload can persist at the capacity: one run at 12,000 reads/s fell behind, and then served 7,516.
- A queue that does not move, behind a transaction or an outage, sheds nothing. Its bounds are 30 s and 16,384 requests.
- A fixed number of clients can be refused if another database is shed while the node is saturated.
- A processor that is starved for over 2 s is an overload.
