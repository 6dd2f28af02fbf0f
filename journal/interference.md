# Interference between databases, and overload

## Problem

Other databases must keep a commit p99 under 20 ms beside a heavy one, and a node at twice its capacity
must refuse the excess quickly. [released-figures.md](released-figures.md) has the commands, the
machines and the final figures. The same build differed by up to 30% in CPU time per commit between runs,
so pairs below are from one machine unless stated.

`flood`, `migration`, `scans`, `creations` and the 1 GB transfers were within or at the target in their first runs, and got
no change of their own. `hot`, `overload`, `misbehaving` and `cold-burst` did not, or not on every machine.

## One hot database

A commit executes in about 125 µs, but the write lock went from the SQL thread to the next writer's task,
and from there to another SQL thread. Two wake-ups of halted virtual CPUs were in the serial path, which
put the database's capacity near 3,000 commits/s.

| Option | Result |
|---|---|
| Dispatch the next writer early, and let its thread block on the lock | Not built: one wake-up remains, and each contended database holds a thread |
| Run the waiting writers in a loop inside one job | Not built: the pool would demote it as a long job, and the database would keep a core under overload |
| **The ending job submits its successor's job, with the lock** | Chosen. The pool defers the dispatch to the end of the job, so the same thread takes it unless others were queued first |

| `hot_commit` p99 in ms, on four machines | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Through the task | 20.6 | 21.6 | 164 | 9% refused |
| Direct | 14.7 | 17.7 | 22.0 | 26.6 |

Machine 3 then took 5,000 commits/s at a p99 of 22.2 ms.

## Overload

The detector of [tenant-isolation.md](tenant-isolation.md) waited for 3 s of delays over 100 ms, and refused a
request only after a task, a JSON parse and a stream. By then the generator had 10,000 connections open.

The new detector counts requests that wait only for a thread, so databases that wait for locks or the store
cannot trigger it. While it sheds, a database's allowance is proportional to the free part of that queue, as
in the dynamic thresholds of packet switches. The refusal happens on the connection's task, after a search
for a baton. Refusing before the body is read would gain little, since a small body arrives with its headers,
and would lose the connection.

Two cores, whose capacity at a p99 of 20 ms is 5,000 commits/s. Times are in ms.

| Design | Offered/s | Commits/s | Accepted p99 | Refusal p50, p99 | Memory |
|---|---|---|---|---|---|
| Delay detector, FIFO foreground executor | 11,000 | 4,916 | 5,210 | 1,577, 4,801 | 2.3 GB |
| Delay detector, tokio's executor | 11,000 | 6,464 | 5,407 | 400, 4,948 | 2.3 GB |
| Runnable count, saturated at 8 | 11,000 | 8,359 | 207 | 5, 588 | 1.5 GB |
| The same | 12,000 | 6,102 | 470 | 16, 610 | 1.3 GB |
| The same | 16,000 | 4,406 | 879 | 15, 918 | 1.3 GB |
| With the direct lock handoff (three runs) | 10,000 | 5,522-6,664 | 2,720-3,539 | 29-40, 2,998-3,686 | 1.7-2.3 GB |
| **Saturated at 3, and small tasks** (seven runs) | 10,000 | 6,451-8,670 | 385-2,114 | 11-27, 160-1,999 | 1.1-1.4 GB |
| Delay detector, for comparison (three runs) | 10,000 | 4,697-7,251 | 3,752-8,372 | 29-1,061, 3,760-5,439 | 2.3 GB |

**A regression.** After the lock handoff, the backlog lasted for seconds. A likely cause, not confirmed, is that
only the five or so busiest databases then fall behind, with one runnable request each, which is under the
threshold of 8. Shedding now starts at 3 and continues at 8. A single threshold of 3 could keep a busy node
shedding for good.

**Tasks of 128 KB.** Memory grew by about 110 KB per request in progress, and `memmove` and `malloc` led the
foreground profile. An `async` block that awaits a captured future holds it twice, and `run_on` and `spawn`
nested several. The disassembly showed allocations of 128,336 bytes in `run_on`; with the task and the rare
paths boxed, the largest there is 10,720. With 10,000 connections open, the
node then stayed at 1.2 GB instead of 2.3 GB. Its effect on throughput was measured only together with the
lower threshold. In one pair of runs at 15,000 commits/s on 8 cores, CPU time per commit fell from 303 to 282 µs.

**On eight cores the bottleneck was elsewhere.** A refusal costs roughly a quarter of a commit, mostly in the kernel's TCP
path, and all of it on the foreground threads. Three of them spent their time refusing while other cores were idle. The
detector hardly saw it, because it did not count finished jobs whose tasks had not resumed, and one window without growth
restarted it. And a count of requests in progress cannot tell busy databases from others when SQL is not what they wait for.
So the detector now counts those requests, its growth count decays, and shedding gives all databases one rate limit that
follows the saturation.

40,000 commits/s offered to a node that takes about 20,000. Times are in ms.

| Design | Commits/s | Accepted p50 | Refusal p50, p99 |
|---|---|---|---|
| As above, three foreground threads (three runs) | 9,610-15,232 | 1,090-2,310 | 819-2,540, 1,860-3,711 |
| Rate limit and the changes of `commit-path.md`, three threads (three runs) | 4,030-7,561 | 91-189 | 52-97, 483-840 |
| Four threads | 16,448 | 34 | 15, 717 |
| Five | 16,950 | 31 | 14, 786 |
| **Six** (three runs) | 18,978-21,972 | 25-47 | 8-33, 395-1,122 |
| Eight | 20,675 | 69 | 8, 682 |

The first row has more throughput than the second only because it fell seconds behind, and so read fewer requests. The slow
refusals that remain are probably those of the first second, in which an overload cannot be told from a burst that must wait.

An independent review found that the first rate limit was charged only where requests are refused early, which requests with a
baton or a large body bypass. Three such databases lost nothing while a bystander lost 266 of 300 requests. It is now charged
at admission. The limit also outlasted the overload by up to 10 s for a client that sent in bursts, and now decays with time.

The two detectors stay separate. One database can exceed its own lock on an idle node, and a node can be saturated by
databases none of which has a queue.

## Memory beside misbehaving tenants

The standard workload alone used 1.6 GB, of which 403 MB were 3,166 idle connections of 127 KB.

| Option | Peak in a run of 40 s | Of 180 s |
|---|---|---|
| At the start | 2,171 and 2,309 MB | 2,326 MB |
| No transparent huge pages | 2,215 MB | |
| Purging freed memory after 1 s instead of 60 s | 2,049 MB, and p99.9 31.6 instead of 25.0 ms | |
| **Idle connections release their page caches after 1 s; their pool 256 instead of 384 MiB; burst pool 384 instead of 512 MiB** (measured together) | 1,938 MB | 2,037 MB |
| **Also: a response over the limit throttles its database**, and small tasks | 1,978 to 2,104 MB, so no measurable gain | 2,014 MB |

## A full backlog

With snapshots throttled to 200 KB/s on two nodes, 1,024 writes waited for up to 30 s, longer than their
clients did: 4,279 timeouts beside 64,291 refusals. A short limit for all would fail a bulk load that waits
for its own snapshot. So the limit of 2 s applies only while over 512 writes wait: 0 timeouts, 76,129 refusals.
Memory at the full backlog was 1.5 to 1.6 GB. The peaks of 3.1 GB before and 2.7 GB after the changes above
came when one node inherited the other's full backlog and its 10,000 databases.

## A burst of cold databases

The scenario restarts the node, so the burst also grows a new heap, and a first touch of memory is slow in
these virtual machines. A fault on a huge page pays for 2 MB at once.

| mimalloc | Bystanders' p99, ms | Cold commits' p99, ms | CPU per commit at 5,000/s, µs |
|---|---|---|---|
| **With transparent huge pages** | 31, 44, 46, 137 | 192-363 | 268, 308 |
| `MIMALLOC_ALLOW_THP=0` | 19, 22, 25 | 31-106 | 311, 319 |

The runs were on several machines. Huge pages stay on, since the steady commit path matters more and the
bystanders miss either way: their own first accesses after the restart put their p99 at 22 to 25 ms before
the burst begins.

So the scenario measured the restart, not the burst. It now reads the bystanders' databases once before it starts, which
gives them the caches that they have in every other scenario. With that, the descriptor table of `commit-path.md` and eight
cores for the node alone (measured together), their p99 was 14.2 ms.

## VACUUM

It holds a copy of the database, the rollback journal and the new pages, and its commit is one record.
Spilling the first two to disk would only triple the limit, so the limit stays and the error states it.
