# `repair --reset-shard` did not fence a live owner

Found by an independent model tester of the operator's tools. A manifest was deleted while its owner ran. The command reset the
shard and exited with 0, but the owner went on acknowledging commits. Its next snapshot found the new manifest, it stopped as
fenced, and the databases that had been created since the reset were gone.

## Cause and fix

An owner confirms only its node record and its log, and a reset changed neither. Other repairs skip a shard whose owner is not sealed,
but a damaged manifest names no owner. Nothing else in the store does, since an idle shard has no records. So a reset now seals the logs of all
incarnations, and then swaps the damaged object. An incarnation that starts later can claim the shard only from an intact manifest, and the swap then fails.
If a node record is unreadable and its log is not collected, the reset is refused.

Refusing a reset beside any live node would have needed a stop of the whole cluster instead of a rejoin.

## Twins

- A reset whose swap failed counted as applied if the shard could be loaded, as after a restore of the manifest. It now compares epochs.
- The other writers of a manifest are a claim, which needs a seal or a grant; a release and a snapshot, by the owner; the other repairs; and
  the first start, which only creates absent ones in a prefix without a `cluster` object.

## Test and cost

`reset_fences_the_owner_that_serves_the_shard_from_memory` failed before. A reset closes all connections and empties all caches once.
