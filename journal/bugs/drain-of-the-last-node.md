# A failed drain of the last node printed "Drained"

**Found by** an independent model tester of the latest fixes.

**How it showed.** During an outage of the store, the only node left 1,024 shards to a takeover, and the command exited with 0.

**Cause.** The route counted the remaining shards in the node's view of the cluster, and reported none for the last node, whose shards get no new owner even in a complete drain.

**Fix.** For the last node it counts the shards that are still open, as the warning in the log does.

**Test.** `drain_of_the_last_node_fails_only_during_an_outage_of_the_store`.
