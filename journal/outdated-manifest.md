# An outdated manifest was refused by one node, but believed by others

Found by an independent model tester of the core, in the [check of a manifest's epoch](copied-bucket.md). An earlier version of a manifest was restored, and the shard's later owner was killed.
The survivor refused the manifest. But once the killed node restarted, it served the shard without an acknowledged row. And if the operator restored the latest version after 30 s, that row was gone too.
`verify` found no problem in either case.

## Causes and fixes

| Cause | Fix |
|---|---|
| Members announce only their own shards, so a new node did not know the epoch of a shard without a live owner | Before it takes shards, it asks three members for those epochs |
| A sealed log was collected if no manifest named it, which an outdated one does not | It also stays while a shard's checkpoint is before that shard's last record in it |
| `verify` followed only the manifests | It reports a manifest that omits records in any log's segments |

## Twins

A live giver already keeps its records until the checkpoint has passed them. Packs are swept only by a shard's owner, and a refused shard has none.

## Still open

After a restart of all nodes, none knows the epoch, and the shard is served from the outdated manifest. `verify` reports that until the shard's new records have passed the old ones. A claim could read the
indexes of all sealed logs, as `verify` does. That was not built: it would lengthen every cold start, and it sees nothing once the later owner's records are in snapshots.

## Tests and cost

The scenarios `undone-move` and `undone-move-and-restart`. `outdated_manifest_is_an_error_after_all_nodes_have_restarted` is expected to fail. A node that joins while a shard has no live owner makes one more round trip to its peers.
