# A database that missed the cache never shed

**Found by** an independent model tester of overload.

**How it showed.** A database of 600 MB with a cache of 128 MiB got 600 updates a second across zones. From 30 s on, 223 were acknowledged, 17,825 timed out and none was refused, on an idle processor.

**Cause.** A queue's clock stood still while any job of its database waited for a page, so that a cold cache after a takeover caused no refusal. Here that was always.

**Fix.** The clock always runs. A queue may instead grow for 7 s while its database's first page waits or a takeover explain that. The node also [bounds its page waits](../overload.md).

**Test.** `queue_that_keeps_growing_behind_page_fetches_is_refused` was expected to fail. The original case now has no timeout, but also no refusal, since [misses no longer hold the write lock](../page-waits.md).
At 10,500 updates a second, the same database refused the excess and had no timeout.

**Cost.** A slow or throttled store can now cause refusals for a database whose queue keeps growing behind it. A store that answers nothing causes none, because only departures start the shedding.
