# Takeovers waited for removed or slow log stores

Found by three independent model testers, of the operator's tools and of the core.

| How it showed | Cause | Fix | Scenario |
|---|---|---|---|
| After a change of the log stores and the shutdown of the old ones, a kill left 10-13 of 60 databases without an answer for good | A manifest names batches until its next snapshot, and a claim read those before the segments | Before the segments, it asks only the node's own buckets | `takeover-after-removed-buckets` |
| The message that allowed that shutdown came once for each log, and not at all for one without blobs | It was about blobs only | One node reports when all old logs are collected and all blobs copied | The test `previous_log_stores_can_be_removed_once_a_node_reports_it` |
| After new endpoints and a later change, 30-34 of 60 databases hung | The registry kept the first URLs | A starting node records each URL that works. A change needs a quorum of the previous buckets | `change-after-new-endpoints` |
| With one log store 700 ms late a takeover took 5.9 s, and up to 29 s if only its reads hung | A read preferred its zone, and moved on after 5 s | [Slow buckets are asked last, and reads are hedged](../zones.md#which-bucket-a-read-asks) | `takeover-beside-slow-bucket` |
| A slow node [undid a later change](unavailable-after-zone-faults.md) if it first read the registry after that | Nothing ordered its options and the change | The registry has the time of the change, and a process that started earlier makes none | `late-start-with-outdated-buckets` |

**Cost.** A move from a live node with other log buckets reads its record and segments first. The last fix compares two clocks: a wrong one can refuse a start, or miss such a node, and loses no commit.
