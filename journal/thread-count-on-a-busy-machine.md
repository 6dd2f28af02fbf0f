# A test of the number of threads failed on a busy machine

**Found by** a run of the tests at a load average of 50: `short_transaction_commits_during_endless_queries_in_other_transactions` saw 613 threads, where it allows 612.

**Cause,** from the code. The test read the gauge once, directly after the burst. That includes evicted jobs that still wait for a core to end, and threads that have been idle for under 10 s.
The documented limit on that peak is 1,024.

**Fix.** The test and its twin keep their limits, and may read the gauge once more after 15 s, while the queries still run. A reviewer had found a wait of 120 s too lenient. In the test of transactions, the node's timeouts are an hour, so that only eviction can lower it.
