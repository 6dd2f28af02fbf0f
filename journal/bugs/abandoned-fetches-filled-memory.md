# The fetches of abandoned reads filled the memory in an outage

**Found by** an independent model tester of the core. [Suspension](../page-waits.md#suspension) caused it, and no release has it.

**How it showed.** With the main bucket down and clients that left after 0.5 s, the resident size grew from 91 MB to 1,654 MB in 391 s.

**Cause.** Each miss had a task that outlasted its request, and started one more for each missing index. Those waited for the layer's lock without a timeout, and each holder then made its own attempt of 30 s.

**Fix.** The task ends with its request, since only the shared download must outlast it. No task starts for an index that is being fetched, and the wait for the lock has the fetch's timeout.

**Test.** `misses_in_an_outage_do_not_accumulate`.

**Cost.** None.
