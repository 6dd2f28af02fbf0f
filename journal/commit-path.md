# The commit path: roofline, profile and threads

## Baseline

The tag `baseline` is commit `ee51c25`, the first on which all of `.ci/run` passed. Its figures beside the
current ones are at the end. The first measurement was of `2e804d9`, a few commits earlier: p99 15.04-17.15 ms
on three nodes (six runs, 1.44 times the floor when the machine was quiet), and 17.5-22.9 ms at 15,000 commits/s.

## Roofline

The floor's p99 is 10.35 ms, so 1.4 times the floor leaves 4.1 ms.

| Stage | Share of p99 | Bound by |
|---|---|---|
| Batch wait | about 2.1 ms (model) | 0.25 writes per commit: 333 batches a second |
| Transfer of a batch | 0.45 ms | 9 records of 4.4 KB at 100 MB/s |
| SQLite, JSON, diff, LZ4 | 0.1-0.3 ms | CPU with cold caches |
| Eight thread wake-ups, two sockets, signing | about 1 ms | 60-100 µs to wake an idle virtual CPU |

| Resource at 15,000 commits/s | Need | 8 cores, 10 Gbit/s allow |
|---|---|---|
| CPU, 290 µs per commit | 4.4 cores | 27,000 commits/s |
| Upload, 3.7 bytes per payload byte | 255 MB/s | 73,000 commits/s |
| The busiest database, 12% of the load | 1,800 commits/s through one lock | see `interference.md` |

So the CPU leaves less than a factor of two. A profile (`perf record -e cpu-clock`) is flat: the largest user
function has 2%, and task switches and wake-ups in the kernel have about 18%. The same commit costs 70 µs in a
busy loop, 290 µs at 15,000/s and 600 µs at 1,500/s. The cost is cold caches and wake-ups, not instructions.

## Changes

"32 cores" is an otherwise idle EPYC guest with three nodes on 8 cores each, three alternating runs of 35 s.
"8 cores" is a noisier guest that also runs the store and the generator. Latencies are in ms.

| Change | Machine | Before | After | Kept |
|---|---|---|---|---|
| Keep freed memory (mimalloc's purge delay) | 8 cores, 8,000/s, four machines | p99 27.7, 21.3, 29.6, 19.8; CPU 362-477 µs | 19.3, 19.1, 22.5, 17.9; 351-419 µs | yes |
| No transparent huge pages | the same | the same | 20.9, 19.8, 24.3, 18.4; maximum up to 166 | no |
| One log thread instead of two | 8 cores, 2 nodes | p99 16.1, 15.4; CPU 984, 859 µs | 15.6, 15.3; 848, 794 µs | yes |
| Two foreground threads instead of four | the same | the same | 15.5, 15.7; 857, 791 µs | three |
| One foreground thread | the same | the same | 15.3, 14.3; 664, 515 µs; collapses at 10,000/s | no |
| Batch timed from its first record, 64 KB batches, and the two thread counts, together | 32 cores, not alternating | p99 15.04-17.15; at 15,000/s p99.9 26.8-30.4 | 14.59-16.64; 19.3-32.6 | yes |
| Own executor that wakes helpers only on a backlog (`de48a73`) | 32 cores | p99 14.59, 15.49, 16.64; CPU 602-760 µs | 15.14, 15.14, 15.58; 532-622 µs | no |
| Read confirmation starts before the query | 32 cores, not alternating | read p99 1.16 times the floor | 1.14 | yes |
| 300 µs time slice for latency-sensitive threads | 32 cores | p99 14.62, 14.78, 16.45; p99.9 17.2-20.5; read 11.8 | 14.11, 14.21, 14.27; 15.9-16.5; 11.3 | yes |
| `SCHED_IDLE` for background threads | 8 cores, 10,000/s | p99 27.1, 25.4 | 19.3, 21.2 | no |

- **The executor** was the obvious step after one foreground thread had looked so good. It did save 11% of
  the CPU. But a batch releases several responses at once, one thread sends them in turn, and at an equal
  floor p99 was 0.5 ms worse. It was reverted.
- **The time slice** was the largest single gain, and the least expected. A nice value does not let a woken
  thread preempt a running one, and the kernel does not treat a halted virtual CPU as idle, so requests waited
  up to 3 ms behind a snapshot while other cores slept. `SCHED_IDLE` has the same effect, but would starve
  replay and checkpoints on a saturated machine.
- **SQL inline on the foreground threads** would save two wake-ups. It was not built: one SQLite opcode can run
  for seconds, and would stop every tenant on that thread. `threading.md` compares the pools that were built.

## A measurement that was wrong

The first before/after run built both commits into one target directory. Cargo saw unchanged modification times
and reused the first binary, so it compared a binary with itself. The build time of 0.6 s gave it away. Its six
runs serve as the first measurement above, and as the noise level: the first run on a fresh guest is always worst.

## Against the baseline

Three alternating runs each on 32 cores, with the commands of `docs/performance.md`; latencies in ms. The generator lagged by
1.1-2.1 ms at p99 in all of the baseline's 3-node runs, against 0.35-0.5 ms in the others, so part of the difference may be the
machine: on a quieter one, the code just before the baseline had 15.1.

| | `baseline` (`ee51c25`) | `ce3342e` |
|---|---|---|
| 3 nodes: commit p99 | 17.47, 18.50, 17.22 | 15.23, 14.27, 14.37 |
| 3 nodes: p99 / floor | 1.46, 1.55, 1.60 | 1.46, 1.38, 1.38 |
| 3 nodes: p99.9 | 23.0, 22.3, 23.2 | 19.2, 16.1, 18.05 |
| 3 nodes: writes per commit; peak memory | 0.232; 1.3 GB | 0.241; 1.1 GB |
| 15,000/s: commit p99 | 23.8, 22.3, 27.3 | 23.8, 15.0, 25.0 |

## The two modes at 15,000 commits/s

A series of 100 ms buckets showed two separate causes.

**The first second** had p99 of 30-58 ms, and one `accept4` took 31 ms. When Linux doubles a threaded process's descriptor
table, it waits for an RCU grace period, and so does every thread that needs a descriptor. The log opens a timerfd for each
batch. A loop of `dup` showed 27-40 ms at descriptors 256, 512, and so on to 8,192. A stall makes clients open more
connections, which causes the next one. The generator and the test store stalled in the same way, which is why their lag and
the floor rose in every burst, and why the machine had been blamed. All three now size the table at start-up.

**Later**, p50 moved between 11 and 14 ms for seconds at a time. A scheduler trace had the three foreground threads running or
runnable 82% of the time, so a slightly slower host made them queue. Tokio looks at its global queue only now and then, and
that is where the wake-ups from the SQL and log threads arrive: finished commits waited behind new requests. Locks were a wrong
guess: under 0.1% of the context switches were waits for one.

Each change by itself, at 17,000 commits/s, three runs of 8 s on an idle 32-core guest. `d7d5226` has the switches.

| Change | p99 (ms) | p99.9 (ms) | CPU per commit (µs) | Kept |
|---|---|---|---|---|
| Before | 19.2, 15.3, 15.8 | 29.3, 17.7, 20.4 | 288-293 | |
| Descriptor table sized, as in all rows below | 16.3, 14.9, 16.3 | 21.6, 18.4, 23.0 | 287-296 | yes |
| Global queue first | 14.6, 14.5, 14.7 | 17.1, 17.3, 17.6 | 276-282 | yes |
| Above 5,000 jobs/s, a SQL job follows a running one instead of waking a thread | 14.9, 14.9, 14.5 | 17.7, 17.1, 16.8 | 251-276 | yes |
| Four foreground threads | 15.0, 14.9, 14.8 | 19.3, 17.5, 18.2 | 290-294 | six: see `interference.md` |
| jemalloc, with huge pages | 14.9, 15.6, 15.7 | 18.2, 19.5, 20.4 | 286-295 | no |

mimalloc had 14% of the profile, but another allocator gained nothing, so that time is probably the first touch of cold
memory, whoever allocates it. Six foreground threads cost nothing measurable at the standard load (p99 14.66-14.78 against
14.62-15.90 ms, 756-785 against 756-768 µs), unlike four against two on the 8-core guest above.

With all of this, three alternating runs each. Part of the gain belongs to the descriptor tables of the generator and the store.

| | `baseline` | `7b9e23a` |
|---|---|---|
| 3 nodes: commit p99 | 17.09, 15.36, 15.23 | 14.24, 14.30, 14.30 |
| 3 nodes: p99.9 | 22.3, 18.3, 18.2 | 16.1, 16.1, 16.1 |
| 15,000/s: commit p99 | 19.3, 19.5, 20.6 | 14.4, 14.0, 14.2 |
| 15,000/s: CPU per commit (µs) | 316-335 | 298-333 |

The CPU time that the table above saved is gone again. Six foreground threads and paced uploads came in between, and were not separated.
