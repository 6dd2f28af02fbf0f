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

## The first balancing and the move limit

With [the limits on moves](balancing.md), the first balancing of 1,000 nodes went from 60 s to 289 s. The
first node makes 16 offers in a round of about 0.56 s, and each receiver took an eighth of its 66 shards.
That is 230 shards a second at any size, which predicts 285 s.

| Option | 200 nodes | 1,000 nodes |
|---|---|---|
| The limit applies to every offer | 57 s | 289 s |
| An offer without any database is exempt. Chosen | 14 s | 56 s |
| Each empty shard of a mixed offer is exempt | Not built: the receiver would fill its gap with empty shards, and get too little load | |
| Shards without a recent commit are exempt | Not built: such a shard can be busy with reads | |

The second row also has reservations keyed by shard, which were not measured alone here. They were built for
`lost-reservations`, where a drain took 8.2 s because reservations with lost replies had to expire.

## The busy sealer

A refactoring ended a watcher's count of seals in progress at the freeze, and no test noticed. Watchers
detect a failure up to 100 ms apart, which hides a delay of 60 ms. `busy-sealer` therefore holds their pings
until a new incarnation answers both at once, and gives the busy watcher a lead of 30 ms. It failed on 20 of 20
seeds before the fix, and on none of 60 after it. The scale run does not show the fix, since it has no CPU time
and no link limit: killing a third of 200 nodes took 1.50 s before and 1.57 s after.

## Sweeps

All seeds of `run --first-seed 6000000 --seed-count 100000` passed at `22c25c5`, in 14 minutes on 8 cores of an AMD EPYC virtual machine.

At `9b0bc6ea`, 50,000 seeds each of `random-faults` and `random-zone-faults` ran from seed 4000000, and 3,500 of restores, archives, the catalog and spills. **One failed**, seed 4015891 of the first: the final check's export began while
its shard moved to a node that had just joined, and got `TRANSFER_LOST`. That was first blamed on the check. But the check of that build already repeated a lost read, so only the export's start can have failed, which was [a bug of the node](bugs/export-begins-during-a-move.md), and is fixed.
