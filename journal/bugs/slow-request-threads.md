# A burst of queries took a node to 6.2 GB

**Found by** an independent model tester of stress.

**How it showed.** 2,000 databases each got two reads of 14 ms at once. A node with 4 cores reached 6.2 GB, and refused all requests for a minute
afterwards. A store outage of 25 s under 400 cold reads a second reached 6.0 GB.

**Cause.** A job that has computed for 2 ms, or waits for a page, gives its slot to a new thread, up to 4,096. Each holds about 1.5 MB that no pool counts.

**Fix.** A node has at most 1,024 such threads. That alone would queue every short request behind a burst of slow ones, and nobody knows in advance
which request is slow. But a request publishes nothing before its end, so one that began without a connection can be discarded and run again.

| Kind | Threads | Past the limit |
|---|---|---|
| Slow, in its first run | 256 | The platform evicts the one that has computed longest |
| In its second run | 128 | Waits without a thread |
| With a connection, but not the write lock | 384 | Waits without a thread ([since replaced](slow-transactions-block-short-ones.md)) |

Evicting the newest would waste less, but 256 endless queries would then send every query of 3 ms to the back of the second queue.
`Runtime::run_interruptible` drops the result of any run whose token was cancelled, so no statement can fail alone, whatever SQLite makes of the error.

**Twins.** Dry runs (128), commits that wait for the budget (512) and transfers had limits already. Requests of write transactions have only the limit of 1,024, and one per database.

**Tests.** `endless_queries_get_a_bounded_number_of_threads_and_stop_with_their_clients` on a real node, and
`eviction_at_any_point_changes_neither_the_response_nor_the_database`. The burst now peaks at 1.1 GB, and the outage at 1.0 GB.

**Cost.** At most 384 requests without a transaction wait for pages at once. An evicted request loses its work once, and gets `QUEUE_TIMEOUT` after 30 s without a
thread. That hit 11 of the 4,000 reads, which need 29 s of the two cores for slow work, and 796 on a busy machine where each took 35 ms.
