# A takeover waited for a snapshot after moves, and took shared memory that others had

**Found by** seed 17 of `takeover-behind-checkpoints`, and by model reviewers of [the limit on inherited bytes](raised-limit-on-inherited-bytes.md) and of [the memory plan](../memory-plan.md).

**How it showed.** With all snapshots stalled, some shards of a killed node stayed unserved if its successor had received shards before, or if the node was of 0.4.0. And each takeover counted against the shared memory, even beside an empty write budget.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| Inherited bytes had a fixed 2/3 of the budget, whatever the node's own commits used | A claim also takes what those leave, but for the reserve of small databases. Large writers then wait for the snapshots that return it. The sum is still 5/3 |
| A full budget looked like full memory. But records leave memory once they are in segments, and those that compress are charged for a successor's replay | Claims may use that part: a quarter to a half of a full budget |
| Both pools had their own guarantee, and that of inherited bytes was 0 | They share one, and count only what is in memory |
| A node whose writes waited gave busy shards to its peers, and then filled its budget again. So one load filled every node | A node gives no shard for balance while its uploads of packs and their probes are stalled |

The first two alone left 2 of 124 seeds of `takeover-after-moves` failing, in which three full budgets, 176% of one, met in one survivor. They also left 1 of 124 of `takeover-behind-checkpoints`, where the database that waited had moved and filled up before the kill.
With the last, 120 seeds of each pass.

[An earlier attempt](takeover-behind-checkpoints.md) to lend the free budget failed with two nodes full of compressible rows. Such a node now holds at most 2/3 of its budget as pages.
Charging moves to the receiver's own budget was not built: at peak load, each drain would make its receivers' writers wait.

**Tests.** `takeover-after-moves` and `takeover-from-older-release`, which were expected failures; `claims_use_the_memory_of_records_that_are_only_in_the_store`; and `takeover_stays_within_the_shared_memory`.
The last could never pass, since it added the claim's bytes to a pool that had all shared memory. It now asks whether a free byte is still free.
`a_successor_replays_512_mib_and_admits_small_writes` and `replays_of_compressible_commits_stay_within_the_limit` asserted the fixed limit, and now assert the sum.

**Cost.** A survivor of several full nodes can now hold 1,184 MiB of inherited pages, and its own large writers wait meanwhile. While the store refuses packs to all nodes, an idle node's budget no longer relieves a busy one.

**Open.** If other pools have all shared memory, and the pages of both nodes together exceed the budget, the takeover still exceeds the plan: by 256 MiB for two nodes full of compressible rows.
Reserving that would lower the limits of SQL and of client buffers, and a claim must not wait for a tenant. `takeover_between_full_nodes_of_compressible_rows_stays_within_the_shared_memory` is expected to fail.
