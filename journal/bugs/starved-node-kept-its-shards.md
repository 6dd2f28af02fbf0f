# A starved or overloaded node kept its shards

**Found by** an independent model tester of the limits, after three runs on separate machines had shown it.

**How it showed.** Three nodes of one core used half of it. Beside eight busy loops, one refused 2,800-20,700 of 132,000 commits for as long as the loops ran, while its peers were over 40% idle.

**Cause.** The wait for a processor was the lateness of a timer. The kernel runs a thread that has slept at once, so that read 1.8 ms while SQL jobs waited for 12-115 ms. Placement knew neither those waits nor refusals,
and assumed that all nodes have the same capacity, in relief and in the division of orphans too.

**Fix.** [Measured capacity](../measured-capacity.md). In the same case no commit failed.

**Test.** The scenarios `starved-processor`, `overloaded-processor` and `takeover-beside-busy-node`.

**Cost.** Each node reads `/proc/stat` twice a second, and its state in a ping has 23 more bytes.
