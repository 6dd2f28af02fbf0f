# An independent check of the promises

## Problem

The fault tests, their checker and the simulator share the code's assumptions. A user has only the manual.
So `tests/acceptance` was written by a model that read the requirements, the manual and `--help`, and no
source or test.

## Design

| Choice | Alternative | Reason |
|---|---|---|
| Append-only lists, whose final state is the commit order | A search for a linearization | One sort per database, and a violation names its request |
| Faults send their own requests to the replaced node | The workload alone | Closed-loop clients are all waiting by then, so none would ask the old owner after its successor's commit |
| A promise with no check fails | Counting violations only | A run that ends early would otherwise pass most lines |
| A loopback address per run | 127.0.0.1 | A killed node's port can be given to another program |

## Can it fail?

Each run doctors its own record in twelve ways. The system was also broken from outside, once each:

| Change | Result |
|---|---|
| The store ignores all conditions after start; an isolated node is paused, or its requests are held | 15 lost commits, 7 stale answers of the old owner |
| The last 12 log objects of each killed node are deleted | 20 lost commits, a key that ran twice, 3 wrong lifecycle states |
| The store ignores conditions on log objects only | No violation, with or without the cut from the peers |

The third came first, and suggested that peers tell a node of its replacement before the store has to. So
the held node, and one of the two paused ones, are now cut from their peers too. That did not change the
third result; the first was run only with the cut.

## Results

Eleven complete default runs and one of 300 s (59,055 successful operations), on four builds and at load
averages of 70 to 110, violated none of P1 to P5. One, pinned to two cores with a debug build, took 98 s.

| Finding | Consequence |
|---|---|
| The manual said that the log names a missing object. Only the tenant's error did, unless a snapshot happened to need the object too | The check asserts the log line |
| `verify` exited with 1 after 30 s, not 4, on a truncated layer: a 416 was retried | Fixed meanwhile; not seen again |
| `PRAGMA temp_store_directory` showed tenants the node's cache path | Reported |
| "Never an older database" is untrue if the end of an unsealed log is deleted | The exception is now in the guarantees |
| "Repeat until a definite result" was unsafe: a 503 says nothing about an earlier attempt | Now "until status 200" |
| The README's example had no token; `api.md` used an unset variable; `import-export.md` exported twice to one file | Fixed; `examples.py` runs the blocks |
| With all segments deleted, `verify` is right but takes 98 s | Open |

Deleting or corrupting all objects of one class (`cluster`, nodes, shards, blobs, heartbeats, or log objects
older than 6 s), or deleting all segments, gave right answers, `STORAGE_ERROR` or a refusal to start.

## Mistakes in the check

- It polled `/metrics` once per attempt and treated a broken connection as fatal, although a fenced node
  closes its connections as documented. Five runs ended there. It now repeats the poll.
- Its prefix was `cluster`, which the test store takes for a key class, so a filter by class matched nothing.
