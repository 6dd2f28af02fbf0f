# The limits of the pools exceed the memory bound (open)

**Found** in the list of known bugs, which a model compiled from [fleet.md](fleet.md): one slow node of 40 reached 3.6 GB, and the holder was not measured.

**Cause.** Each pool's limit was chosen alone. They add up to about 6 GiB, against a bound of 4 GB, and only the memory pressure connects them.

**Done.** Two holders had no limit that fits the bound, and either could explain that node: [requests from peers](blocked-peer-connection.md) had 256 MiB for each of
39 connections and ignored the pressure, and [threads](slow-request-threads.md) could take 6 GB. The case itself was not reproduced.

**Open.** Threads, transfers, takeovers and the base pool of SQL ignore the pressure, so a node that is at 90% of its bound can still pass it.

| Option | Verdict |
|---|---|
| Lower limits | Rejected. The limits that 0.3.0 documents already exceed the bound, so transactions or takeovers that work today would fail |
| A higher bound | Rejected. It weakens the promise |
| One account that all pools charge | Not built. Four pools have queues of waiters, each of which every other pool would have to wake |

**Test.** `limits_of_the_pools_fit_in_the_memory_bound` is expected to fail.
