# A slow cache disk delayed all SQL

**Found by** an independent model tester of the memory limits. No release has it.

**How it showed.** With 250 readers on a disk whose calls took 50 ms, the median commit of a database in memory took 1.4 s instead of 12 ms.

**Cause.** A job waited for the disk without telling the scheduler, which starts no job beside 32 that seem to wait for a core.

**Fix.** After 1 ms, the wait for any call to the disk suspends the job, as a fetch from the store does.

**Test.** `jobs_that_wait_for_the_disk_do_not_delay_others`.

**Cost.** These jobs count toward the limits on blocked jobs, and can be evicted. An evicted job still waits for its call, so more readers than those limits can still delay others.
