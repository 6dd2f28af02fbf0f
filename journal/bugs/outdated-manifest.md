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

## Without a peer that knows the epoch

After a restart of all nodes, the shard was still served from the outdated manifest. The developer of this fix found that a copy of the *same* epoch needed no restart: the kill of an idle owner was enough.
A claim without a grant now looks in the bucket for an object that the manifest omits. It refuses the manifest only if a second read shows that it is still the stored one.

| Evidence | Read by |
|---|---|
| A later record in any log that is not collected, sealed or not | The first claim after a start, once for all shards |
| A pack of a later epoch, with any node's *marker* after the shard's last record | That claim, with a listing, and `verify` |
| A pack of the same epoch with such a marker of its owner | The same. A takeover makes one GET, for the marker of the next snapshot |

A pack that a manifest does not list proves nothing by itself: an interrupted import or compaction leaves one too. So the first pack of each snapshot and compaction has a marker as its id: a hash of the owner
and the shard, plus the number of a record that was durable before the upload. Ids are opaque to all readers, so the format is unchanged. A random id passes for a marker with a probability of 2^-36.

A first version left the shard out of the hash. The page cache identifies a pack without its shard, and the simulator showed wrong pages at once.
A takeover does not list packs, since it must not wait for slow or hanging listings.

`repair` does not accept an outdated manifest, because it cannot know that the real owner is dead. A live one would fence itself instead of replacing the copy.

## Still open

The copy is accepted if the bucket has no such object, and then equals a healthy bucket. That is so when the later snapshots wrote no page (only creations, imports, deletions or settings), or when
[0.4.0 or earlier wrote the later objects](abandoned-history-after-upgrade.md). A marker counts only within 4 million records of the copy. A takeover also accepts it if a compaction has replaced the next snapshot's first pack but none of the copy's. A complete fix needs a second object for each manifest write, and so a new format.

## Tests and cost

The scenarios `undone-move*` and `undone-snapshot*`. `manifest_from_before_a_snapshot_without_pages_is_an_error` is expected to fail.
The check turned the loss under the mutation `ignore-manifest-epoch` into an error, so that mutation disables it too.

A node that joins while a shard has no live owner makes one more round trip to its peers. A cold start [lists the packs](cold-start-with-slow-listings.md), and each node reads the indexes of all logs.
The takeover of a shard without new records makes one more GET. A snapshot waits for its records before its uploads instead of after them.
A backup that is copied over a bucket without deleting the newer objects is now refused.
