# A drain that had moved nothing printed "Drained"

**Found by** an independent model tester of the operator's tools.

**How it showed.** During an outage of the store, no shard moved and the log was not sealed, but the command and the node's log reported success.

**Cause.** The command took the closed port for success. A node also closes it when it gives up its moves.

**Fix.** With `Prefer: wait`, which the command sends, the route answers after the moves and names the number of remaining shards. The command then exits with 1. The node warns if it
cannot seal its log. It still exits with 0, since nothing is lost and a service manager must not start it again.

**Test.** `drain_during_an_outage_of_the_store_reports_its_remaining_shards`.
