# A successor whose downloads hung kept its shards

Found by an independent model tester of clients' histories. One node's GETs of packs, or of blobs, hung, and another node was killed. Most of its databases answered no read for 40 s, and the successor stayed healthy.

**Causes.** A node tested its reads only with its own record. And a claim stores its manifest while it replays, so a replay that never ended kept all other nodes from the shard.

**Fix.** A download that has run for 3 s starts the probe of [hanging checkpoints](hanging-checkpoints.md), which now covers blobs and reads its objects back. A node that this probe suspends also cancels its claims, and releases their shards.

**Twins.** GETs of segments and manifests are covered too. A peer of 0.4.0 does not read its probe, so during an upgrade a hang of all nodes' downloads can suspend an upgraded one.

**Test and cost.** The scenario `hanging-downloads`. In the tester's script, all databases now answer after 12 s for blobs, and after 30 s for packs. Both miss the target of 5 s,
so `takeover_ends_within_5_s_despite_hanging_downloads` is expected to fail.
While a download or a checkpoint is older than 3 s, a node makes five PUTs and GETs every 3 s.
