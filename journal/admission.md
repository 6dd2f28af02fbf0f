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

## Known limits

- A queue that does not move, behind a transaction or an outage, sheds nothing. Its bounds are 30 s and 16,384 requests.
- A fixed number of clients can be refused if another database is shed while the node is saturated.
- A processor that is starved for over 2 s is an overload.
