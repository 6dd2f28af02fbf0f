# A node whose reads of manifests hang holds forwarded requests (open)

**Found by** an independent model tester of the last fixes. [The fix for hanging downloads](hanging-downloads.md) caused it, so 0.4.0 does not have it.

**How it showed.** One node's GETs of manifests hung, and another node was killed. The first gave away its shards, and 38 of 39 writes that were forwarded to it meanwhile
got `OUTCOME_UNKNOWN` after 60 s. New requests succeeded, and no row was lost or doubled.

**Cause,** from the code. `transfer_ownership` awaits `Shard::release`, which reads the manifest without a timeout.

**Options,** of which none was tried: use the route in the target's reply; bound the wait and seal the log; or read only the probes of packs and blobs.
The earlier fix stays, since without it databases answered nothing for as long as the fault lasted.

**Test.** `hanging_reads_of_manifests_hold_no_forwarded_write` is expected to fail.
