# A cancellation missed an evicted request

**Found by** an independent model tester, as a lead from the code.

**How it showed.** An [evicted](slow-request-threads.md) write waits for up to 30 s for its second run, with its write lock. `db cancel` missed it: of 500 endless queries on a real node, it found 402, and now finds all.

**Cause.** Only a running statement was in its database's list of activities.

**Fix.** The wait is in that list too, so `top` shows it and a cancellation ends it at once. That covers reads as well.

**Unchanged.** The write keeps its lock while it waits, as it would while it runs. Otherwise later writes would overtake it.

**Test.** `cancellation_ends_an_evicted_write_that_waits_for_a_permit`.

**Cost.** `top` counts the wait as busy time, and under an id of its own.
