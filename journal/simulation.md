# Deterministic simulation

## Problem

The protocol's dangerous cases are races of three or four parties, each a few milliseconds wide. Real
processes reach few of them per hour and cannot repeat one. The goal was 100,000 runs of the production
code in a quarter of an hour on 12 cores, so under 100 ms of CPU each, with exact replay.

## The executor

| Option | Verdict |
|---|---|
| Tokio with paused time, as the starting design suggested | Not built. It has one clock for all nodes, a FIFO order that no seed changes, and no way to pause one node's tasks |
| An executor of our own behind `Platform` | Chosen. About 730 lines: a random ready task per step, a clock per process, pause after N steps, and kill |

Product code uses only `tokio::sync` and `futures`, which need no Tokio runtime.

SQLite waits for the store in the middle of a C call, so a blocking job must be suspended there.

| Option | Verdict |
|---|---|
| Run jobs inline | Not built: a cache miss could not wait, and cache misses race with takeover and collection |
| Threads in lock step | Not built: two context switches per wait, and the executor's state would have to be shared |
| Stackful coroutines (`corosensei`) | Chosen. One `unsafe` dereference. A killed job cannot unwind through C, so it runs to its end, with every wait failing and all its I/O ignored |

The result is 56 ms of CPU and 24,000 steps per seed, for 12 s of virtual time. The profile is flat:
copying and allocation lead, and SQLite's virtual machine has 1%.

## Choosing faults

- Steps take no virtual time, so a fault at a random time would never split a burst of steps. Faults
  therefore wait for a kind of store request, and pause the process a random number of steps later.
- Each seed has its own settings and its own subset of faults. Tiny caches and backlog limits, and
  periods of 20 ms, bring a day's snapshots and collections into seconds.
- Near the end of a fault, clients use the other nodes first and the victim second. Otherwise a stale
  answer has nothing to contradict.
- One mechanism, a rule that holds, delays or fails matching requests, serves for partitions, outages and scripts.
- Clock faults stay within what the product documents. With read leases, rates differ by 5% only. In
  seeds with wall clock faults, the monotonic clock jumps by a minute at most: once both clocks jump by
  five minutes, an idempotency key has expired by any measure.

## Is it sensitive?

How often `random-faults` alone catches each mutation. A run stopped at about ten failures or 3,000 seeds.

| Mutation | Failed seeds | Mutation | Failed seeds |
|---|---|---|---|
| `ignore-receipts` | 20 of 22 | `recover-past-gap` | 11 of 1,910 |
| `acknowledge-before-upload` | 18 of 21 | `skip-lease-wait` | 10 of 2,109 |
| `replay-before-checkpoint` | 17 of 41 | `advance-first-slot-early` | 9 of 3,000 |
| `serve-during-release` | 11 of 79 | `delete-seals` | 3 of 3,000 |
| `skip-read-confirmation` | 10 of 308 | `ignore-manifest-epoch` | 3 of 3,000 |
| `inherit-all-sections` | 10 of 314 | `skip-unresolved-slots` | 2 of 3,000 |
| `acknowledge-out-of-order` | 10 of 621 | `shorten-seal-window` | 1 of 3,000 |
| `skip-freeze` | 10 of 647 | | |

So 100,000 seeds would catch each of them dozens of times, but the 300 seeds of a test run would not.
The scripted scenarios catch theirs in at least 3 of 10 seeds, and the tests use those. A scripted
scenario for `replay-before-checkpoint` caught nothing, because no section spanned the checkpoint; that
test uses random faults.

Two rules of the starting design have another form in this code. A snapshot expects the exact manifest
version that its owner last wrote, which implies the epoch; `ignore-manifest-epoch` reloads that version.
A stopped shard never resumes in its epoch, so no unknown write needs settling; `serve-during-release`
keeps it serving.

3,000 seeds executed 93% of the lines of `log`, `pages`, `shard`, `cluster` and `node`. The largest gaps
were the reader behind `flotilla verify` and moves by load, both added to the runs since, and listing,
settings and tokens, which remain. The line that rebases a commit after a concurrent snapshot needs a
commit of 64 pages and a long preemption inside it, so payloads and preemptions were enlarged.

Random faults did not find two of the bugs in [the list](bugs-found-by-simulation.md), which need five
or six things in order. Reading the code found them, and a script then showed them.

## Scale

The first attempt, with 100 nodes, needed 230 s of virtual time to balance, and a restart of the cluster
grew with the cube of its size. The causes and fixes are entries 10 to 12 of the list. A sweep for
orphans ranks every one of them, so its interval now grows with their number; that change was made on
reading the code and not measured by itself.

Not changed: all nodes of a new cluster that start at the same moment each create every manifest. With
65,536 shards, start one node first, as the scale run does.
