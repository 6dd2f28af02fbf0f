# With checkpoints behind, a takeover waited for the successor's snapshots

Found by an independent model tester of stress. Layer uploads of two nodes were throttled to 1 MB/s, one node filled its write budget, and it was killed.
After 60 s, 29 of its 201 databases did not serve even a read. No commit was lost.

## Causes and fixes

| Cause | Fix |
|---|---|
| A node could hold all of `--max-backlog`, but its successor replayed only 2/3 of it | The limit on inherited bytes equals the option |
| A replay was charged for its records, which it does not keep, and reserved four times their size | It is charged for pages and stored responses, as it creates them |
| A successor at its own limit admitted no write to the claimed databases. `5d54b07` had removed that remedy and its tests | Small commits again get up to half of the inherited bytes beyond the limit |
| A claim waited for the budget without a timeout, after it had swapped the manifest, so no other node could claim the shard | After 1 s it releases the shard, and waits as any other claimant does |

A first version kept the sum of both limits at 5/3 of the option, and lent replays what commits left free. It cannot work if both nodes
are full of compressible rows: each then holds 7/8 of the option as pages.

## Twins

Moves, the preparation of an orphan and the first claims after a restart share `load_replica`. If several full nodes fail into one survivor, their
pages exceed any fixed limit. The remaining shards then stay released until a snapshot frees memory or another node claims them.

## Tests

The scenario `takeover-behind-checkpoints`, with random and repetitive rows, and the budget's tests
`a_successor_replays_a_whole_budget_and_admits_small_writes`, `a_busy_database_continues_after_a_takeover_by_a_node_at_its_limit` and
`a_node_at_its_limit_has_capacity_after_a_takeover_up_to_the_ceiling`. The last two are restored. `claims_and_commits_have_separate_limits` has the new limit.

## Cost

A full node that succeeded a full node held up to twice the option, 256 MiB more than before. [A later fix](raised-limit-on-inherited-bytes.md) restored the limit.
