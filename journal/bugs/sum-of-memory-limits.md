# A node passed its memory bound

**Found** in the list of known bugs, which a model compiled from [fleet.md](../fleet.md): one slow node of 40 reached 3.6 GB. The limits of the pools add up to about 6 GiB, against a bound of 4 GB.
A model developer then filled several pools of one node.

| Load | Peak of 0.4.0 | Now |
|---|---|---|
| Full pools of SQL, client buffers and WebSockets, and half a write budget | 2.0 GB | 2.0 GB |
| The same, and 13,000 connections with 60 KB of incomplete headers | 4.2 GB | 3.3 GB |
| 1,000 endless queries with 400 common table expressions each | 5.3 GB | 3.2 GB |
| Similar queries beside full client buffers and WebSockets | | 3.6 GB |
| Full buffers, 12,500 incomplete headers, and 1,000 queries with deep stacks | | 3.82 GB |

**Cause.** The excess was in no pool, so one account for all pools would not have seen it. The queries had 230 MB in their accounts, but the allocator kept about 6 MB for each of their threads.
Half of that was never touched, and resident only as a part of a huge page. The monitor's purge cannot reach another thread's pages. A connection's header buffer is not counted either.

**Fix.** The resident size is the one total that includes everything.

- From 60% of the bound, and [now 75%](../memory-plan.md#huge-pages-up-to-75), the process gets no new huge pages.
- From 80%, a slow job releases its thread's free memory whenever it waits or ends.
- At 95%, SQL gets no memory, no thread starts, no connection is accepted, and no header buffer grows. Each of these reads the resident size itself, since a sample can be 50 ms and one purge old.

[Requests from peers](blocked-peer-connection.md) and [the number of threads](slow-request-threads.md) were limited earlier.

**Tests.** `threads_of_large_queries_stay_within_the_memory_bound` on a real node, and `headers_do_not_grow_while_memory_is_exhausted`.

**Cost.** Above 60%, each growth of a SQL account takes a system call, and new memory has small pages. At 95%, small requests and new health checks fail too.

**Open.** A takeover, the page cache and the buffers of transfers and snapshots ignore the resident size, so a node near its bound can still pass it, which was not observed. A takeover that waited
would leave its shards without an owner. Lower limits or a higher bound would weaken a promise. `limits_of_the_pools_fit_in_the_memory_bound` is expected to fail.

An independent model tester measured that an idle connection keeps about 92 KiB after a large request, outside every pool: 1.4 GB for 14,700 connections.
