# Throttling: spacing in proportion to the refused share

## Problem

`SlowDown` was an error like any other. Batches left every 3 ms whatever the store answered, a refused record waited for a
growing overdue delay while later batches used up the rate, and a stalled log added heartbeats. Whichever node lost the race
for the store's tokens looked slow or failed, and its takeover needed still more requests.

## Options

| Option | Result |
|---|---|
| Multiplicative decrease of a rate | Not built. Refusals that do not depend on the rate drive it to its floor |
| A token bucket at the measured rate of successes | Not built. With 30% of random refusals, each estimate is 70% of the last |
| One queue with priorities for all requests | Not built. It needs that estimate, and nodes share the limit without knowing each other's use |
| **A spacing of 60 ms times the refused share** | Chosen. It has no integrator: 30% of refusals give 18 ms, however long they last |

The cost is that a node keeps being refused: at a limit of `r` log uploads a second, the share `p` solves
`(1 - p) / (0.06 p) = r`, which is 14% for 100 and 40% for 25. A refusal costs one spacing, since the next batch has its records.
60 ms came from this formula, and no other value was measured.

Refused deletions do not count towards the share. A bulk deletion can exceed a limit that the log stays within.

## Measurements

The last section has the commands. One run each, on a busy machine. A period includes the 15 s after the event.

| Case | Commits | Failed | p50, p99 (ms) | Fenced | Moves |
|---|---|---|---|---|---|
| 100 requests/s, without the mechanism | 13,907 | 2,361 | 2,572, over 10,000 | 1 | 497 |
| 100 requests/s | 13,907 | 0 | 26, 189 | 0 | 0 |
| A random 30% | 269,604 | 0 | 20, 100 | 0 | 0 |
| A quarter for 45 s, 9,000 databases, balancing not paused | 269,613 | 0 | 15, 48 | 0 | 1 |
| A quarter for 300 s, 30,000 databases | 1,416,817 | 0 | 18, 52 | 0 | 0 |

The one move was ordinary balancing, which the last build pauses. In the last run, 2 of 60 steps of 5 s had a p99 above 100 ms (116 and 120),
both near the end; the cause was not found. The steps after it had 36, 28 and 21 ms, against 36 ms before it.

A repetition of the 300 s on ten idle cores, at 518 of 2,074 requests/s, had 1,416,789 commits with a p50 of 14 ms and a p99 of 38 ms, and no failure, fence or
move. No step had a p99 above 46 ms. The first step after it had 14.7 ms, as before it.

## What is spaced, and the commands

A node spaces its requests by 60 ms times the refused share.

| Work | While the store throttles |
|---|---|
| Log batches | One per spacing, or per 512 KiB. Each repeats the records that were refused |
| Read confirmations | Log uploads confirm reads. Without commits, one GET per spacing |
| Snapshots; prefetches and compaction | One request of each method per 2 spacings; per 8 |
| Deletions | About one key per spacing. Garbage can grow until the throttling ends |
| Heartbeats, takeovers, segments, blobs, page fetches | Not delayed |
| Balancing and shedding | Paused, so a new node gets no share yet. Drains continue |
| Failure detection | A node reports stalled store requests only after 30 s without any success. Pings are unchanged |

Three nodes, one run each, on a 32-vCPU virtual machine that was also compiling. No commit failed and no node was fenced.

| `flotilla-load faults --local 3 --duration 20s --interval 15s` with | Store | Commit p50, p99 |
|---|---|---|
| `--events throttle --throttle-duration 300s` | 564 requests/s instead of 2,257 | 18, 52 ms |
| `--events random-throttle --throttle-duration 45s --databases 3000` | Refuses a random 30% | 20, 100 ms |
| `--events throttle --throttle-duration 45s --throttle-rate 100 --databases 300 --commit-rate 77 --read-rate 8 --import-concurrency 0` | 100 requests/s for 230 commits/s | 26, 189 ms |

The percentiles include the 15 s after the event.
