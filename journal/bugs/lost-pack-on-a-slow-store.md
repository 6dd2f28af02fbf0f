# One lost pack failed writes on a slow store

**Found by** an independent model tester of clients' histories, in `9f9937a`.

**How it showed.** Each store request took 250 ms longer, one shard filled the backlog, and one PUT of a pack got no response. All six waiting writes failed with `QUEUE_TIMEOUT`, although the link was idle.

**Cause.** The [estimate of an upload's time in the queue](hedges-on-a-full-link.md) cannot tell the store's own latency from queueing. Its limit of 30 s equalled the time after which a waiting write fails.

**Fix.** The limit is 20 s. It is checked after each hedge delay of at most 8 s, so the hedge starts after 20 to 27 s. Subtracting the lowest latency was not tried: it would miss a store that becomes slow later, as here.

**Twins.** Downloads have no such estimate.

**Test.** `lost_upload_is_hedged_before_waiting_writes_fail`. The simulator's `limited_links` and `scenarios` pass unchanged.

**Cost.** In the tester's case no write fails, but the longest takes 25.7 s, where 0.3.0 takes 9.3 s.

**A second tester** showed that 3 or 4 of 27 writes still failed when each request took 1 s longer: the hedge started after 24 s. It now starts at the last check before 20 s.
The test's limit fell from 30 to 23 s, which failed before. No write failed in two runs of that script, but the longest took 31 s in one, so the margin on such a store is small. 0.3.0 takes 16 s.
