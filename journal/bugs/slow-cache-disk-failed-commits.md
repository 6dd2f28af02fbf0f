# A slow cache disk failed most commits

**Found by** an independent model tester of the core. 0.5.0 has it too.

**How it showed.** With reads of 300 ms, 3,067 of 3,975 updates got 429, without a warning. With reads of 3 s none did, since the disk was then bypassed.

**Cause.** Only a call of over 1 s counted as a stall. A read of the disk holds the write lock, and is no page wait.

**Fix.** While the mean of the blocking reads exceeds 50 ms, they fail at once, and the pages come from the store. Two reads a second still go to the disk, and show its recovery.
The time is measured in the thread that makes the call, so that a queue on a saturated processor does not count.

**Test.** `slow_disk_gets_only_probes_until_it_recovers`.

**Cost.** Two readings of the clock for each read that the kernel has not cached. A disk just below the limit still slows its busy databases.
