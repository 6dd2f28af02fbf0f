# A burst of transactions is evicted (open)

**Found by** an independent model tester of the fixes. 0.3.0 does not have it.

**How it showed.** On 2 cores, 700 databases each ran a statement of 39 ms in an open transaction at once. 188 got `QUEUE_TIMEOUT` and were rolled back whole. 0.3.0 committed all.

**Cause.** At most 512 slow requests that continue a transaction keep a thread. It is the cost of [keeping threads for short requests](slow-transactions-block-short-ones.md), so it stays.

**Test.** `burst_of_700_stateful_jobs_completes` is the expected failure, at the level of the scheduler.
