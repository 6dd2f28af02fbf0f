# A slow cache disk failed most commits

**Found by** an independent model tester of the core. 0.5.0 has it too.

**How it showed.** With reads of 300 ms, 3,067 of 3,975 updates got 429, without a warning. With reads of 3 s none did, since the disk was then bypassed.

**Cause.** Only a call of over 1 s counted as a stall. A read of the disk holds the write lock, and is no page wait.

**Fix.** While the mean of the blocking reads exceeds both 50 ms and the store's latency, they fail at once, and the pages come from the store. Two reads a second still go to the disk, and show its recovery.
The time is measured in the thread that makes the call, so that a queue on a saturated processor does not count.

The first version compared only with 50 ms. An independent model tester showed that it bypassed a disk of 60 ms during an outage of the main bucket. A store that is silent or throttles now counts as slower than any disk.

**Test.** `slow_disk_gets_only_probes_until_it_recovers`.

**Cost.** Two readings of the clock for each read that the kernel has not cached. An outage is noticed up to 2.5 s late. A disk just below the limit still slows its busy databases.
