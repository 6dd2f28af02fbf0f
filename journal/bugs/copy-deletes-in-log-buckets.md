# A copy of the main bucket deleted the original's commits

Found by an independent model tester of the core. A node on a staging copy, with its own log stores, fenced all three nodes of the original. With a retention of 0s it deleted their blobs, and 3-5 of 30 databases lost acknowledged commits.

**Cause.** The copy's node records name the original's log buckets, and nothing there named a main bucket.

**Fix.** [A generation](../bucket-generation.md) binds log buckets to one main bucket.

**Twins.** `repair --reset-shard` and `--abandon-log-store` seal all logs, and make the same check. A new or recovered cluster cannot add a bucket that another has used.

**Tests.** The scenarios `copy-beside-running-original`, `copy-of-stopped-original`, `rehearsed-upgrade`, `adoption-by-copy` and `random-operator-steps`, and four mutations.

**Cost.** In the page above. A cluster that moves to another main bucket with its log stores needs `--adopt-log-stores`.
