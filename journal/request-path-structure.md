# Structural changes of the request path, and what limits it

**Problem.** [Local changes](request-path.md) had left a flat profile. The targets are 300 µs for a standard commit, and 50,000 commits or 120,000 reads a second on 8 cores.
So whole categories of work had to go: locks, wake-ups, cold state or cold code.

## Counts

`67a802f`, from `perf record -e raw_syscalls:sys_enter,sched:sched_waking` and each thread's `schedstat`. Standard is three nodes of 3 cores, and saturated one of 4.
All runs here but PostgreSQL's have 2,000 databases of 8 KB for each node, and `--history-retention=1m`. Callgrind crashed on the node, so there are no counts of instructions.

| For each request | Standard commit | Saturated read |
|---|---|---|
| Context switches: foreground, log, background, supervisor | 1.3, 0.8, 0.2, 0.2 | 0.09, 0.05, 0.01, 0.02 |
| System calls | 11.8, of which `writev` 3.0, `recv` 3.0, `epoll_wait` 3.2 | 2.8, of which `writev` 1, `recv` 1, and **`sched_yield` 0.5** from contended mutexes |
| Wake-ups of the client's threads | 0.6 | 0.8 |
| CPU time, µs, in a profiled run | 374 | 86 |
| Sending, with the receiver's TCP and its wake-up | 16% | 28%, of which the wake-up is 13 |
| `epoll_wait` and switching; `recv` | 11%; 2% | 1%; 4% |
| The SQL job, with the commit | 27% | 22% |
| HTTP, routing, admission, the peer hop and the scheduler, in user mode | 26% | 41% |

No `recv` ends with `EAGAIN`, and a saturated read is at its two system calls. So io_uring was not built.

| This machine, by small C programs | |
|---|---|
| A dependent load in 1, 8 and 64 MB of huge pages | 10, 44 and 147 ns |
| A cache line between two vCPUs | 90-110 ns for two of seven pairs, and 270-290 ns for the others |
| Waking a halted vCPU costs the waker | 10.7 µs |
| Two SQLite statements: in a loop; after waking another vCPU; after sleeping for 50 and for 600 µs | 19; 17; 28 and 40 µs |

Two guesses were wrong. The exit to the hypervisor for a wake-up does not slow the code after it. And moving between cores is not the main cost: a node of one core
took 98 µs of foreground time for a read, and one of four 79 µs. Atomic instructions had 11% of the samples, and no site had over 0.5%.

## Designs

Single runs varied by 10%, and so did two clusters at the same time. So `9ed8d51e` alternates its switches inside one process every 200 ms, and compares each period
with its neighbors. The standard error of a difference is about 2%. `99bb00a9` removes the rejected ones.

| Change in CPU time, by itself | Saturated read | Saturated commit | Standard commit | Kept |
|---|---|---|---|---|
| Prefetch a task's future, and the execution's 8 KB, before each poll | −3.9% | −2.4% | +0.9% | Yes |
| Also the next task in the queue | −0.2% | | | No |
| Stage: all sockets are read, and then all requests parsed | −2.3% | | | No |
| Stage: all requests are parsed, and then their jobs run | +5.9% | −6.3% | | No |
| The same, with eight jobs back to back | +3.3% | −3.2% | | No |
| The same, with each database's jobs on one core | +2.0% | −3.1% | | No |
| Stage: all responses are encoded, and then written | +3.0% | −6.1% | | No |
| One `send` of a copy instead of `writev` | +5.5% | | −0.8% | No |
| No timer and no cancellation in the router, as a bound | −1.9% | | −0.8% | No |
| Both prefetches, the stages for jobs and responses, and the last two | −8.3% | −7.3% | −0.8% | No: 4-5% beyond the first row, for a second wait in the queue |
| Cohorts: requests wait for the next multiple of 3 ms, and run back to back | | | **+4.5%** | No |

- **Cohorts** were the largest hope. A saturated SQL job takes about 65 µs and a standard one 100, and only about half of the commits could follow another one.
  That bounds the gain at about 5%, and the timer's wake-up and the further poll cost more.
- **One I/O thread** for the log and the requests, so that an upload's response releases its commits without a wake-up, removed 0.9 context switches for each commit.
  But in two alternating runs a request took 317 and 309 µs against 299 and 298, and the commit p99 was 16.0 and 15.7 ms against 13.8 and 14.0.

Three changes could not alternate, and were kept:

- **A queue for each slot.** A request took the scheduler's one mutex about twelve times, and entered tokio's runtime for each poll, which takes another. Now a thread keeps its slot
  until it is idle, and a task returns to its last slot. Against the single queue, a read took 62, 67, 56 and 60 µs instead of 71, 65, 51 and 71, on 3 or 4 cores.
- **Small pipelines bypass hyper.** Against hyper, a read took 66, 57, 51 and 64 µs instead of 62, 67, 67 and 62. Hyper takes the connection for any other request, also one that
  arrives in several pieces, and then returns it. The first version selected pipelines by the end of the whole target, so a cursor whose query ended in `/pipeline` aborted the node.
- **One compiled copy of the execution** for local and forwarded requests. It was not timed alone.

Each of these is within the noise by itself. Together with the prefetch, on an idle machine of 32 cores, in three alternating runs of 5 to 10 s:

| Nodes of 8 cores | `b6e34b8b` | `57d50c44` | Also with `panic = "abort"` |
|---|---|---|---|
| Saturated reads/s | 66,900; 67,100; 67,100 | **83,900; 87,500; 88,800** | 88,400; 89,700; 89,800 |
| Saturated commits/s | 34,800; 36,900; 36,800 | **40,900; 42,000; 42,800** | 40,400; 41,900; 45,000 |
| p99 at 35,000 commits/s, ms | 31.5, 28.2, 25.3 | 26.4, 21.8, 24.6 | |
| Standard commit, µs | 452, 408, 407 | **399, 383, 374** | 377, 362, 378 |
| Its p99, ms | 18.4, 14.1, 14.2 | 14.2, 14.1, 14.0 | 14.1, 14.1, 13.9 |

Of that binary's calls to known functions, 42% went through the global offset table. `release` [now aborts, and calls directly](cpu-per-commit.md#direct-calls-and-aborting-in-release).

## Stock clients

A mock server showed what the clients send. `@libsql/client` sends a pipeline in one piece, and took the short path. But `@tursodatabase/serverless` and `flotilla_db` send each statement as a cursor,
for which the node built a hyper connection and passed the router. So did any body that arrived after its headers. Cursors, session URLs and bodies of up to 16 KiB that follow within 10 ms now bypass both.
WebSocket fetches [share a check of their token](streaming-cursors.md).

The example `measure_interfaces`: three nodes on 12 cores with its client, a token for each database, 192 requests in flight, two of three forwarded. Each build ran once, so compare with the pipeline of the same column.
Cells have µs of node CPU, and the p50 in ms, before (`65daeae3`) and after. A WebSocket's handshake counts once for 20 requests.

| | Read | Commit of 4 KB | Read with TLS | Commit with TLS |
|---|---|---|---|---|
| Pipeline | 100, 8.9; 114, 9.3 | 154, 10.1; 145, 9.8 | 130, 9.5; 121, 9.2 | 163, 10.2; 173, 10.6 |
| With the body in its own write | 106, 9.1; 123, 9.2 | 159, 10.2; 144, 9.9 | 136, 9.5; 123, 9.2 | 177, 10.4; 171, 10.4 |
| Cursor | 135, 9.1; 122, 9.2 | 175, 10.3; 152, 10.1 | 159, 9.7; 130, 9.3 | 195, 10.6; 176, 10.3 |
| WebSocket | 160, 9.3; 165, 9.4 | 199, 10.2; 187, 10.2 | 185, 9.9; 167, 9.5 | 216, 10.7; 221, 11.0 |
| WebSocket cursor | 321, 18.6; 223, 10.1 | 360, 19.2; 247, 11.1 | 370, 19.4; 229, 10.1 | 412, 20.0; 287, 11.6 |

A cursor cost 21-35 µs more than a pipeline, and now 3-9. A split body cost 5-14 more, and now at most 9, which is near the noise. A WebSocket still costs about 45 µs more, with two writes for its three responses.
Holding back the response to `open_stream` would save one, but a client may wait for it while its statement waits for a lock.

## The peer hop

The guess was that the hop explains why a commit of the whole fleet cost 600 µs, and one of a single node 217. It does not. Percent of the nodes' samples at `65daeae3`, with call graphs, one run each beside a busy machine:

| | Three unpinned nodes, 18,000 commits/s, 386 µs | One node with a quarter of the fleet's load, 257 µs |
|---|---|---|
| The SQL job, with the commit | 31 | 36 |
| Of that, compiling statements; diffs and their compression | 2.8; 4.4 | 4.5; 5.1 |
| Decoding JSON | 3.2 | 3.0 |
| Writes to clients | 6.6 | 6.0 |
| The hop: writes; reads without `recv`; calls and dispatch | 3.5; 1.3; about 3 | |
| Background and cache disk threads | 16 | 23 |
| Log thread | 6.9 | 6.1 |

With its part of `recv`, the hop has about 9%, or 50 µs of a forwarded commit. The SQL job is the same code in both columns, and took 120 µs against 92. So most of the difference is that all code is slower
on shared, busy cores. Apart from copies, LZ4 and the kernel, no function has over 1%. Only the [compiler](cpu-per-commit.md) and [huge pages](memory-plan.md#huge-pages-up-to-75) act on all of it.

## What stands in the way

| Target | Measured | Obstacle |
|---|---|---|
| 300 µs for a standard commit | 374-399 µs with small databases | A commit wakes 2.5 threads. Switching and waking take 19% of the profile, and code runs at half its speed after a sleep. The same work takes 180 µs on a saturated node without a hop. Neither cohorts nor fewer threads changed that, so it needs fuller nodes, `--route-to-owner` or [a profile-guided build](cpu-per-commit.md) |
| 120,000 reads/s | 88,000 at 85-90 µs. At 120,000 the queue grows without bound | The kernel has 41% of a read, and waking the client's vCPU 17%. With the generator on 3 busy cores instead of 16, a node of 8 cores served 111,000-113,000 at 51-58 µs on another host, and had two idle cores |
| 50,000 commits/s at a p99 of 20 ms | 42,000 saturated, and a p99 of 22-26 ms at 35,000 | 175-182 µs must become about 130. The kernel has 32%, the log and background threads 23%, and LZ4 and copies 11% |
| 3 times PostgreSQL's commits | 1.16 times: 7,087 against 6,135 for each CPU second | The target is 54 µs. The kernel's 32% of our 141 µs are 45 µs |
| 2 times PostgreSQL's reads | 0.66 times: 19,599 against 29,849 | The target is 17 µs. The kernel's 41% of our 51 µs are 21 µs. PostgreSQL saturates with 16 connections, whose state stays in the caches. A read that waits for the store needs 768 |

The last two rows are one run of 15 s each of `bench/compare-postgres` at `57d50c44`, with 3 cores for each server, on a busy machine. The kernel's shares are from separate profiles.
