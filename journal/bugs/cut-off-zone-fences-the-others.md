# A cut-off zone fenced the two healthy ones

Found by an independent model tester of the core. A zone with half of the nodes and the lowest address lost the other zones, and kept the main bucket. None of 60 databases committed for the 30 s of the partition.

**Cause.** A freeze needs only the main bucket, and the vote ignored whether its winner has a log quorum.

**Fix.** [A node freezes another only after a write to that log's buckets, and one without a quorum says so in its heartbeat](../zones.md#which-side-of-a-partition-stays). It does not join either.

**Twins.** With only the log buckets cut off, a zone with most of the nodes kept its shards for up to 18 s, since its nodes mostly compared themselves with each other. They now skip peers without a quorum, which also do not count as watchers.
And a node without commits never noticed that cut, so its reads hung. Overdue confirmations now start the checks, as `reads-without-log-quorum` shows.

**Tests.** The scenarios `zone-partition`, with two to six nodes and with a cut-off majority, and `partition-with-shared-outage`. The mutations `freeze-without-log-quorum` and `hide-missing-quorum` are caught.

**Cost.** One round trip to the log buckets in each takeover and each join.
