# Balancing stopped shards that nobody could claim

**Found with** the simulator.

**How it showed.** With log stores, databases keep serving while the main bucket refuses writes. If the load became uneven meanwhile, the busiest ones stopped until the outage ended.

**Cause.** A move's preparation only reads. So the owner stopped the shard, and then neither the claim nor the release could write its manifest. A slow node's hand-over had the same fault.

**Fix.** A receiver refuses a preparation while its heartbeat has been unanswered for 0.6 s, or a write of a manifest is overdue. The owner repeats the preparation just before each stop.
The receiver decides because it writes the claim: an owner whose own writes fail must still hand over. A drain stops its shards in any case.

**Test.** `imbalance-during-main-write-outage`, which was an expected failure.

**Cost.** None. Moves that stop a shard in the first 1.6 s of an outage still wait for its end. For balance, those are at most 32 for each owner.
