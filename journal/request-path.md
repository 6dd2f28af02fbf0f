# The request path: its roofline, and the order of its redesign

**Problem.** A profile of 0.4.2 on a contended machine showed no hot spot. A saturated core took 491 µs for a commit and 288 µs for a read. A commit made
182 allocations and 87 lock acquisitions, and copied 283 KB.

**Roofline.** From that profile. Each part ran alone, and the minimal server has hyper, in-memory SQLite and group commit, but no authentication or checkpoints.

| µs of one core | Commit | Read |
|---|---|---|
| HTTP, JSON, SQLite, compression and the token's HMAC, summed | 69 | 61 |
| The minimal server, saturated | 101 | 99 |
| Flotilla 0.4.2, saturated | 491 | 288 |

JSON has under 3% of the profile, so parsing once is a simplification and not the gain. Routing, admission, the executors and the allocator have 26-34%.

| Step | State |
|---|---|
| What the entry node knows travels as typed `SqlOptions`, and no body is edited for its client | Done |
| The output gate takes one `ReleaseCondition`, and the rules for repetitions one `StreamEffect`, in place of six flags | Done. It changes no work, so it was not timed |
| A transaction's snapshot is confirmed once | Done: see [interactive-transactions.md](interactive-transactions.md) |
| A typed pipeline from the entry node | Not built: a WebSocket request costs no more than one over HTTP (below) |
| One database handle for each request | Not built: all lookups by name have 0.9% of a saturated node's profile |

## The front half

Percent of node CPU by source line (`perf record -e cpu-clock`, three nodes at 1,500 commits/s each, a contended machine):

| Part | Share |
|---|---|
| Kernel: writes to clients; to peers; `epoll`; mostly `recv` | 4.5; 4.3; 3.1; 2.1 |
| TLS, frames and call tables of the peer hop | 3.5, and about 1 for AES |
| hyper and the cancellation of futures | 3.3 |
| Decoding JSON | 2.4 |
| Routes, bodies, routing and the output gate | 4 |
| Tokens | 1.1 |
| One request's timer; its metric lookups | 0.2; under 0.3 |

No line of ours in this half has over 0.4%. The time is cache misses in code that last ran a millisecond ago, and wake-ups of halted virtual CPUs, a third of each write.
Sharing between cores is not the cause: a cache line takes 250 ns between two of them, but a saturated node of one core took 135-140 µs for a read, and one of four 103-119 µs.
So even a free front half in user mode would save about 15%, and the 300 µs of the target need fewer wake-ups or less code in all parts.

A *pair* is two clusters at the same time on a contended machine, which then swap cores.

| Change | Gain by itself | Kept |
|---|---|---|
| Code on huge pages, by `MADV_COLLAPSE` | A quiet machine, three runs: 593 µs for a standard commit (587-633) against 630 (609-639). None at saturation | Yes. A copy into anonymous memory also works on older kernels, but is not shared and hides symbols from profilers |
| Database names inline | By the code, about ten allocations of a request. Not timed alone | Yes |
| `fetch_cursor` without a second store request | [22.9 to 14.3 ms](streaming-cursors.md) | No: it weakened revocation |
| The caller writes its frame to an idle peer connection (`25afe4f`) | Four pairs at the standard load: 1, 4, 9 and 12% **more** CPU, probably since the first reply of a batch no longer shares a write. An idle round trip stayed at 65-72 µs | No |
| One codegen unit | 0-8%, for a build of 260 s | No |
| No task for each peer request | Not built. One task would run all requests of a peer on one thread | |
| An HTTP parser of our own for pipelines | hyper has about 2% of a standard commit and 6% of a saturated read | [Later](request-path-structure.md) |

Each interface, with a database's token, two nodes of 2 cores, half of the requests forwarded, 128 in flight; one run of 2.5 s each on a contended machine:

| µs of node CPU; median in ms | Read | Commit of 3 KB |
|---|---|---|
| Pipeline | 160; 12.4 | 173; 14.2 |
| HTTP cursor | 171; 12.6 | 184; 14.1 |
| `v1/execute` | 191; 13.6 | 190; 13.9 |
| WebSocket, on a kept stream | 151; 11.6 | 206; 14.1 |
| WebSocket, with a stream for each request | 180; 12.2 | 205; 14.4 |
| WebSocket cursor, before its fix | 295; 22.9 | 359; 23.7 |
| Pipeline; WebSocket, with TLS, in a later and busier run | 222; 193 | 231; 246 |
