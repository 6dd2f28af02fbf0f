# The loads of cold databases delayed cached ones, and were never shed

**Found by** an independent model tester of the core, with full caches. 0.5.0 has the first and the last.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| While the main bucket was down, 85 of 148 commits on cached pages timed out or took over 3 s | After each snapshot or eviction, a request took one of the node's permits for initial loads before it found that it had nothing to fetch. Hanging loads held them all | That is decided first. A request inside a transaction never waits for the load | `commit_on_cached_pages_does_not_wait_behind_cold_databases` |
| Under throttled GETs, the median of reads of small cold databases grew to 20 s, without a refusal | The initial load preceded admission, and was no page wait | It is one, and may be refused before it starts | `growing_wait_for_cold_databases_causes_refusals` |
| After a stall of 12 s, one-row statements failed with `STATEMENT_TIMEOUT` | The whole fetch counted as the statement's time | At most 500 ms of each does, so a scan of a slow store still times out | `stall_of_a_fetch_does_not_count_toward_the_statement_timeout` |

The test of the second found another cause. At 20 fetches a second, some samples of 100 ms have no result, which looked like an outage and restarted the measurement of the growth. Such a sample is now skipped.
Its later failures were its own: the node prefetched up to half of its databases, so it now has no disk cache. But their analysis showed that a new peak had to exceed the last by a sixteenth within 750 ms, which a steady growth does only in its first 12 s. So an overload that had been missed, or that followed a long outage, was never found.
A step of 100 ms of work is now enough, also for a database's queue (`overload_is_found_behind_the_backlog_of_an_outage`).

Admission had guessed that a database without recent requests needs a fetch. With cold loads counted, that guess would have refused every light tenant of a node whose store is slow, cached or not.
So it is gone: such a request is refused at its load or at its first miss. Only a database's own recent misses still refuse it at arrival.

`suspension_counts_toward_the_statement_timeout_and_can_be_cancelled` now has a statement timeout of 500 ms instead of 10 s, since a longer fetch is a stall.

**Cost.** A request that is refused at its miss has run once. A small database that the disk has evicted still waits for the store, even if memory has its pages.
