# A node whose reads of manifests hung held forwarded requests

**Found by** an independent model tester of the last fixes. [The fix for hanging downloads](hanging-downloads.md) caused it, so 0.4.0 does not have it.

**How it showed.** One node's GETs of manifests hung, and another node was killed. The first gave away its shards, and 38 of 39 writes that were forwarded to it meanwhile
got `OUTCOME_UNKNOWN` after 60 s. New requests succeeded, and no row was lost or doubled.

**Cause.** `transfer_ownership` ignored the receiver's reply, and awaited `Shard::release`, which reads the manifest.

**Fix.** A reply with a later epoch ends the move, since only a stored claim creates one. A timeout that seals the log would have fenced nodes in an outage of the store.

**Twins.** If the receiver failed before its claim, the stopped shard had no owner that served it. While its release is pending, a suspended node now sends the grant to an accepting member every second.
A stopped shard also waits for its log, but a node whose log hangs is fenced. A drain reads manifests only before it stops a shard, or with a timeout.
A request that waits for a hanging claim is repeated when its sender learns of another owner.

**Tests and cost.** The scenarios `hanging-manifest-reads` and `hanging-release`. Without the fix, the writes of the second took 60 s in 3 of 3 seeds. A move makes one GET less.
