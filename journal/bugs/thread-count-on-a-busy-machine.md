# A test of the number of threads failed on a busy machine

**Found by** a run of the tests at a load average of 50: `short_transaction_commits_during_endless_queries_in_other_transactions` saw 613 threads, where it allows 612.

**Cause.** Only the limit of 1,024 threads bounded two kinds of jobs that wait for a core: evicted ones, and short ones that lose their slot after 2 ms of wall time. The scheduler
replaced each with a new thread, which lengthened their wait. At the peaks of four bursts, a node had 21 to 51 of the first kind and 12 to 48 of the second.

**Fix.** No job starts beside 32 such jobs. Each counts for at most 250 ms, since it may be blocked in the kernel. The test and its twin read the gauge once again; for a time they could repeat that after 15 s.

**Test.** `jobs_without_progress_get_further_threads_slowly`. The two tests passed 10 runs at load averages of 113 to 137. Their failure is rare: 0.4.0 also passed 8 runs at about 90.

**Cost.** If jobs block without yielding, as on a stalled disk, about 130 start in a second.
