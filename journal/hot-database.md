# The serial section of one database

## Problem

At Zipf exponent 1.2, a fifth of a node's commits go to one database, which has one write lock. For 50,000 commits/s it must complete 11,000, so each may hold the lock
for 90 µs. On a quiet machine one database reached 8,200 to 8,800 commits/s of one to five statements: 115 µs each.

| Part of the job, from `perf record -e cpu-clock` on one saturated database | µs |
|---|---|
| SQLite, with its page reads and writes | 62 |
| Diffs, hashes, serialization and LZ4 | 22 |
| Copying the paths of the version's page map | 14 |
| Appending to the log, and freeing the versions that became durable | 8 |
| The rest of the job | 10 |

The holders already ran on one thread, as a lock chain. Between two jobs that thread polls the next request's task, for an estimated 10 µs.

## Options

| Option | Result |
|---|---|
| Publish the version, and encode its record in another job, while 48 commits of the database are not yet durable | Built in `e098b4a` and `b559663`, and removed: see below |
| Leave old versions to the acknowledged request, which frees them without the shard's lock | Built and removed with the first option, and not timed alone |
| A page cache of 64 or 256 pages for the connection, instead of 16 | `sqlite3_step` had 12.2 and 12.0% of the profile, against 12.7%. Not kept |
| Queue the job itself, so that the next holder's task is not polled | Not built. Abandonment, the queue's timeout, dry runs and the wait for write capacity would each have to take a job back |
| One record for several requests | Not built. It would also save the diffs of pages that they share, but a record has one receipt |
| Change the page map in place, and advance a second map for readers | Not built. It is the next 14 µs |

Both builds ran at the same time on a machine with a load average of about 100, where about half of the commits reached that count:

| Three pairs for each row | Before | After |
|---|---|---|
| CPU time under the lock, µs for each commit | 116, 113, 134 | 101, 105, 107 |
| CPU time of the node, in those runs | 353, 343, 436 | 372, 371, 397 |
| CPU time of the node, without the profiler | 265, 312, 271 | 312, 342, 313 |
| Commits/s, in those runs | 4,280; 3,615; 5,524 | 4,115; 3,599; 5,371 |

So the serial section is shorter, but **no gain in throughput has been measured**: that machine had no idle core for the second job, which costs a wake-up and cold reads of
the pages. With idle cores, one run reached 9,300 commits/s, but at a p99 of 236 ms instead of 68-77 ms. Two further runs had a contended host.
A gain of about 6% in one run does not reach 11,000, and does not pay for a second path through the commit with two constants. So it is removed.

## Lock chains on small nodes

A node with under four cores allows no lock chain, and its saturated reads had a median of 14 to 19 ms but a p99 of 490 to 680 ms. With a fixed number of clients the
mean latency is fixed too, and the scheduler only chooses who waits: databases take turns, so the clients of the busiest do.

Three builds at the same time on four busy cores, 512 clients, one run:

| A job bypasses a delayed queue | Reads/s; p99 | Commits/s; p99 |
|---|---|---|
| **Only in a lock chain** | 6,199; 374 ms | 4,395; 590 ms |
| Also if it is its database's only request | 5,881; 168 ms | 3,657; 545 ms |
| Always | 6,085; 135 ms | 3,127; 10 s, with timeouts |

The guess that a job on its task's core would cost less CPU was wrong: 110, 112 and 121 µs for a read. The rule stays.
