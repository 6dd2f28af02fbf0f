# Threads, timers and connections on the commit path

A commit waits about 10 ms for the store and up to 3 ms for its batch. The target leaves about 1 ms
for everything else, at 15,000 commits/s on 8 cores, beside imports, checkpoints and endless queries.
SQLite is synchronous, and may block on a page fetch or a write lock, so it needs threads of its own.

Figures are from 8 cores (`taskset`) of a 32-core AMD EPYC virtual machine with Linux 7.3, **shared
with compilers** (load average 10 to 25 unless stated). Each is from one run unless stated.

```sh
taskset -c 0-7 cargo run --release -p flotilla-system --example measure_threading
taskset -c 0-7 cargo run --release -p flotilla-peer --example measure_transport
```

## The SQL pool against tokio's `spawn_blocking`

Jobs compute for 100 µs and arrive open loop. The table has the time beyond that, from submission to
the result, in µs, and the time of a job of 50 ms of computation, which stands for an import.

| Load | Pool | p50 | p99 | Import |
|---|---|---|---|---|
| 1,500 jobs/s | tokio | 100 | 176 | 51 ms |
| | ours | 100 | 183 | 51 ms |
| 15,000 jobs/s | tokio | 88 | 8,814 | 53 ms |
| | ours | 62 | 312 | 54 ms |
| 15,000 jobs/s and 100 endless jobs | tokio | 24,194 | 180,132 | 607 ms |
| | ours, first version | 118 | 2,668 | 54 ms |

The guess that a cheaper handoff would show at low load was wrong. Both pools pay for two wake-ups of
a halted virtual CPU, and used the same CPU time (171 against 179 µs per job at 15,000/s). Spinning
before parking was not tried.

The gain is in admission. Ours runs one short job per core and queues the rest; tokio wakes or starts
a thread for every job. With the machine saturated by other processes, at 15,000 jobs/s, p99 was
8-10 ms against 70-172 ms (three runs).

Two rules came from reading about Linux rather than from measurement. A nice value is inherited and
cannot be decreased, so one supervisor starts all threads, and a demoted thread exits after its job.
And long jobs queue by the CPU time that they have used: round robin would give an import 4 cores
divided by 101, or 1.3 s for 50 ms.

## A low priority does not protect the tail

The first version limited long jobs to half the cores and gave them nice 10, and p99 was still 2.7 ms.
That is about the kernel's time slice, so the likely cause is that a woken thread queues behind a
long job and waits for its slice to end. With 15,000 jobs/s and 100 endless jobs, range of four runs:

| Long jobs | p99 of short jobs, µs | Import, ms | Import beside 8 busy processes |
|---|---|---|---|
| Normal priority | 2,840-2,906 | 63-79 | |
| nice 10 | 2,637-2,724 | 66-104 | 16 s |
| nice 19 | 2,677-2,729 | 64-77 | |
| `SCHED_IDLE` (set with `chrt`) | 122-166 | 188-203 | not done after about 20 s |
| nice 10, `sched_yield` every 100 µs | 279-299 | 61-67 | not done after about 20 s |
| nice 10, a 300 µs slice for all threads (two runs) | 317-338 | 56-64 | |

`SCHED_IDLE` has the best tail but starves on a busy machine, where its threads would also hold
mutexes for long. A yield happens where no mutex is held, but forfeits the slice, so it starves too.

**Chosen:** nice 10 and `sched_yield`, where a yield that took time T suppresses yields for T/4.
Beside 8 busy processes and no endless jobs, the import took 751 ms, against 513 ms without yields.
This rule has not been measured on idle cores. At a load average of 70 or more, p99 beside the endless
jobs was 2.2-15 ms (six runs), which is no better than other processes made it without them (2.6-10 ms),
and the import took 0.3 to 7 s. Rerun the first command on a quiet machine.

The short slice (`sched_setattr` with `sched_runtime`, Linux 6.12 and later) is the option to try next.
It needs no cooperation, so it should also cover background tasks, which compute for milliseconds
without yielding. It was measured through a wrapper program and left out because rustix has no
binding for the call, which would make it the only `unsafe` code outside the SQLite boundary.

## The batch timer

A 3 ms sleep ends late by 1,113 µs at p50 and 1,238 µs at p99 with tokio's timer, and by 89 and 224 µs
with a timerfd. The first would use the whole budget, so `sleep_precisely` uses a timerfd.

## Store requests

Bodies are protected by a signed CRC-64 instead of SHA-256, which is reported to take about 7 ms for
10 MB. A PUT costs its thread 80 µs of CPU at 16 KB, 94 µs at 128 KB and 4.3 ms at 10 MB, so the log's
333 PUTs a second need 3% of a core. The test store and MinIO accept these requests; AWS was not tried.

## Peer connections

One multiplexed connection would put a 10 MB frame in front of small ones, and splitting frames would
still leave their encryption on the foreground threads. So large messages have a third connection,
served by the background pool. A small request can have a large reply, which the server holds while
the client fetches it on that connection: one more round trip, for replies over 128 KiB only.

| Load, over loopback | Round trip p50 | p99 |
|---|---|---|
| 15,000 calls/s of 5 KB | 127 µs | 238 µs |
| The same, beside 5 calls/s of 10 MB (5 ms each) | 121 µs | 220 µs |

Both ends together, with the benchmark's pacing, use 122 µs of CPU per call, and 71-78 µs on a
saturated machine, probably because more frames then share a wake-up and a system call.

Keep-alives are frames, since TCP's own cannot see a paused process or a proxy that drops data. The
connection's task sends them, so a slow handler is not silence. Silence is counted in timer ticks
that are not made up for, so a node that was itself paused keeps its connections.

## The supervisor's period, and a job's continuation

The supervisor woke every millisecond, for 1.7 to 3% of a node at the standard load. While a thread waits for I/O and the queue is empty it now waits 5 ms.
A thread that gets stuck in that time is replaced up to 4 ms later than before. Once a tick finds all threads busy, the period is 1 ms again.

On a saturated node, the task that a job woke went to the back of the queue, and then ran on another core. Tasks precede jobs anyway, so it now
follows its job at once. Neither change was timed by itself.
