# One plan for a node's memory

## Problem

Twelve pools had limits that added up to 4,770 MiB, against a bound of 4 GB (3,815 MiB). Only the sampled resident size kept a node below the bound, and no option
could raise or lower the pools together. Four of them each had their own counter, and three their own accounts or owner of a reserved buffer.

## Options

| Option | Result |
|---|---|
| One pool for everything | Not built. A request holds a buffer while it waits for SQL memory, and that while it waits for the write budget |
| Fixed parts that add up to 4 GB | Not built. Each pool would lose a third, although they are rarely full together |
| A default of 6 GB, which is the sum | Not built. A node in a container of 4 GB would be killed |
| The sum of all counters raises the memory pressure | Not built. The resident size is always above that sum, so it would change nothing |
| **A guarantee for each pool, and shared memory for the rest** | Chosen. One pool alone still reaches its old limit |

`MemoryPool` is the one counter. `MemoryPlan` derives the guarantees from `--memory`, and asserts that they, the shared memory and a margin of a sixth add up to it.
The rules of admission stay with their users: a write waits, a buffer is refused, and a statement spills or fails.

The plan is a static of the process, like the memory pressure. The pools of two incarnations then count against one limit, and the simulator, which installs none, has no shared limit.

## What the sum does not cover

- A takeover must not wait for an idle WebSocket or a long sort. It takes shared memory even when there is none, so it can use 512 MiB of the margin of 636 MiB.
- 1,024 threads can take more than the margin. The resident size still bounds them.

## A measurement for each reservation

Above 60% of the bound, each reservation of SQL memory read `/proc/self/statm`. Under the application workload that was 4.5% of the node's time. A result below the limit now stands for 500 µs.

## Huge pages up to 75%

The nodes of the whole-fleet case have 60-70% of their bound. From 60% a node got no new huge pages, and each purge split some. Without any huge pages a commit takes 10-14% more CPU (321 and 327 µs against 283 and 298, in pairs).
Both now begin at 75%, one step of growth below the memory pressure. The exact measurements and the purges of whole huge pages still begin at 60%.

| One node with `--memory 2GB`, 70,000 databases and 7,500 commits/s for 55 s; two runs of both at the same time | From 60% | From 75% |
|---|---|---|
| Heap on huge pages at the end | 73%; 69% | 88%; 92% |
| CPU per commit, µs | 361; 355 | 353; 345 |
| Peak memory, MB | 1,395; 1,397 | 1,401; 1,395 |

## Idle threads after a burst

The application workload's set-up runs 256 migrations at once. That left 299 threads, and 2.8 GB resident where the pools had 0.85 GB. In one run the node passed 80% of its bound, and an import failed.
A thread freed its allocator's memory only under pressure, which an idle thread never sees. It now does after each long job. With 6,000 databases, the first 12 s after the set-up had 2.2-2.4 GB instead of 2.7-2.8 GB, in one run each.
