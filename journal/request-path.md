# The request path: one pool for sockets and SQL

## Problem

A commit cost 70 µs in a busy loop, and 650-720 µs at the standard load. Its path crossed thread pools four times.
This entry replaces the pools of [threading.md](threading.md) and [commit-path.md](commit-path.md).

Unless stated, figures are from a 32-core EPYC guest **at a load average of 40 to 110**, whose floor p99 was 10 to 130 ms.
Its latencies say little. CPU times are compared between builds that ran at the same time or in turn. It has no hardware
counters, so cache misses are inferred.

## Roofline

| For each request, at the least | Local commit | Forwarded commit | Local read |
|---|---|---|---|
| Socket reads and writes | 2 | 6 | 2 |
| Wake-ups of an idle thread: arrival, and the store's answer | 1, and 1 a batch | 3, and 1 a batch | 1, and 1 a confirmation |
| Copies of the payload: kernel, request buffer, decoded value, page, diff, record, batch | 7 | 11, and encryption | 3 |
| Allowed by the target | 267 µs at 30,000/s on 8 cores | 330 µs on average | 133 µs at 60,000/s on 8 cores |

A node needs about a quarter of its cores spare to hold its p99, so the real allowances are about 200 and 100 µs.
The released build switched context 6 times for each commit at the standard load.

The profile (`perf record -e cpu-clock`) was flat: scheduling in the kernel had 24%, allocation 9%, copies 6%, and SQLite 6%.
No user function but `memmove` and `malloc` reached 1.1%. With the same code ten times faster in a loop, the cost
is cold code and cold data, and the remedy is fewer threads and less memory for each request.

## Design

Tasks, SQL jobs and tokio's I/O driver run from one queue, on threads that hold one of a slot per core. A job runs from
the queue and not inside a task, so when it blocks it holds up nothing, and gives its slot to another thread.

| Option | Result |
|---|---|
| SQL inside the task, with `block_in_place` when it blocks | Not built. A long opcode cannot hand over its worker, and a WebSocket's streams share one task |
| A coroutine that resumes on another thread | Not built. SQLite's callbacks and the allocator use thread-local state |
| A runtime for each core | Not built. Requests for a database arrive on any connection, and skewed load needs stealing |
| **One queue, and a further thread only on a backlog** | Chosen. The executor of `commit-path.md` saved 11% with SQL still on other threads |

## Each change's gain

| Change | Load | Before | After |
|---|---|---|---|
| One pool | Standard, 3 nodes, in turn | 1,011 µs; 6.0 switches a commit | 674 µs; 2.7 |
| The same, with the new admission and other modules' changes of that hour | The same, at the same time | 861 µs | 694 µs |
| The same, on an idle machine, against the release, three runs | Standard | 680-790 µs | 470-544 µs |
| One pool | One node, 15,000 commits/s | 378 µs | 370 µs: **no gain** once threads rarely sleep |
| Cancellation without mutexes, futures without second copies, no router for pipelines, one timer a socket | Standard | 694-775 µs | 608 µs. Not at the same time, and not separated |
| Allocator cache for each thread | Four saturated nodes at the same time: commits (up to 7% refused); offered reads | 366; 260 µs | 330; 223 µs |
| A job follows its task on the same thread | The same | 366; 260 µs | 409, with 19% refused; 236 µs |
| Both | The same | 366; 260 µs | 326; 200 µs |
| Waking at once for a backlog; passing a lock on without queueing | `hot --rate 5000`, in turn, one run each, floor p99 19-21 ms | Its commits: p50 66, p99 437 ms. Others: p99 27, p99.9 35 ms | 16, 47 ms. Others: 29, 65 ms |

- **The allocator cache** contradicts the earlier conclusion that the allocator's share is the first touch of cold memory,
  whoever allocates it. Which block is returned matters: the last one freed is warm.
- **Huge pages for the program's code**, through a preloaded library, gained nothing: 723 against 694 µs.
- **Waking a further thread later** saves CPU: 608, 599 and 535 µs for 0.5, 1 and 2 ms, with the supervisor's period twice that.
  It must cost latency, which this machine could not show, so 0.5 ms stayed. On the idle machine, read p99 was 1.13-1.17 times
  the floor against the release's 1.08-1.11, which a shorter interval may recover.

## Priorities

Threads with a nice value took the shard and log mutexes, and a job was demoted for elapsed time. Now all threads have one
weight, long jobs and background tasks only have `SCHED_BATCH` and a long slice, and only CPU time demotes. That is reversible,
so no thread exits after a long job. Beside `scans`, commit p99 was 1.29 times the floor, against the release's 1.38.

Beside `misbehaving`, p99.9 first rose from 29-36 to 40-82 ms. The priorities were the first suspect. But the new lingering
close read ten bodies of 256 MB at the speed of the link, and with a limit of 32 MB/s p99.9 during the disturbance was 34 ms in two runs.

## Interfaces

`cargo run --example measure_interfaces -- BINARY` on 16 cores: the node's µs for each request, released → now, one run each.

| | Pipeline | Cursor | WebSocket | WebSocket cursor |
|---|---|---|---|---|
| Read 1 row | 256 → 135 | 254 → 141 | 322 → 192 | 407 → 227 |
| The same with TLS | 260 → 136 | 272 → 141 | 341 → 192 | 439 → 223 |
| Write 4 KB | 302 → 170 | 301 → 172 | 361 → 218 | 466 → 238 |
| The same with TLS | 314 → 170 | 326 → 196 | 408 → 250 | 468 → 286 |
| Read 1,000 rows | 982 → 675 | 1,054 → 851 | 1,574 → 819 | 2,446 → 1,229 |
| The same with TLS | 1,048 → 1,000 | 1,144 → 916 | 1,580 → 897 | 2,550 → 1,171 |

The worst gap was the WebSocket cursor, which parsed a batch result twice and encoded it again: 2.2 times a pipeline before the
change, and 1.5 times after it. The other WebSocket responses were parsed once, for 1.4 times a pipeline, and are now only searched.
A request is still scanned on the receiving node, which must find its stream, and parsed on the owner. The remaining 55 µs
are probably the second write, which confirms `open_stream`.

## Lock chains and the generator

These were measured on the busy machine, where the node waited for a core about as long as it ran. Only pairs that
ran at the same time are compared, in runs of 12 to 20 s, and none has been confirmed on an idle machine.

- **Lock chains.** While the run queue's delay exceeded 2 ms, each holder of a database's lock waited in it twice. A quarter
  of the slots may now run successive holders without queueing. Accepted commits a second, before → after:
  3,200 → 7,300 and 6,500 → 7,200 of 22,000; 14,500 → 16,100 and 10,700 → 10,700 of 20,000; 7,000 → 8,000 and
  8,000 → 7,700 of 8,000 with Zipf exponent 1.2. That is within the noise of a single pair, but mostly one way.
  In `overload` on 4 cores, the less busy databases kept 36 and 59% of their commits before, and 41 and 54% after.
- **Replaced versions** are freed without the shard's lock. Freeing took 2.9% of the profile, and waiting for that lock there 0.3%.
  The gain was not measured separately.
- **The generator** spent 16% of its time in glibc's allocator, and 6% on expected payloads. With mimalloc and cheaper payloads
  its lag p99 at 35,000 reads/s fell from 4,700 to 44 ms, in turn. It now reuses its most recent connection, which also keeps
  the node's buffers warm: compare two builds only with the same generator. When the node fell behind, page faults of the
  growing heap took 33% of the generator and `connect` 1%, so the heap is prefaulted and never purged. That gain was not separated.

The profile at 20,000 commits/s had nothing large left to remove: client socket writes 9%, compression 6%, the log thread 8%,
contended mutexes 2.3%, metrics lookups 0.9%. Larger log batches would save requests, but leave no room for repeats (`group-commit.md`).

## What remains

On the idle machine, before the direct hand-over of locks and the changes above: 462 µs a commit at the standard load, 243 µs at 30,000 commits/s with 5% refused,
and about 100 µs a read. All miss their targets. In the last profile of commits the log thread had 18%, socket writes 7%,
the executor 9%, and compression, diffs and page maps 8%.

60,000 reads/s collapsed on 5.7 of 8 cores. Two causes are likely: threads woke one in 0.5 ms while confirmations release
reads in bursts, and each of a hot database's four reader permits waited behind those replies at every hand-over. The direct hand-over
addresses both, and has not been measured on an idle machine.
