# A damaged manifest stopped the writes of its owner's other shards

Found by two independent model testers, of storage and of the operator's tools. With a flipped byte in one manifest, each snapshot of that
shard uploaded its packs and then failed. The shard kept acknowledging commits until its backlog filled the node's write budget, and the retries
stored 798 MB for 12 MB of rows.

## Cause and fix

The swap of the manifest returned the error of decoding the object that it found, and the scheduler retried for ever. But the owner has all that the
manifest listed. It now replaces a missing or corrupt manifest. That is safe if no claim has succeeded, which needs a seal or a grant. So after it has read the
damaged object, the owner confirms that it is not sealed, checks that it has not stopped the shard, and swaps exactly that object. A snapshot can no longer fail,
and the retry is gone.

Stopping the shard instead would have lost its only list of databases.

## Twins

- An outdated copy of the manifest made the owner stop as fenced, although only it had the newer state. It is now replaced too.
- A shard without changes writes no snapshot, so its damaged manifest stays, and stops the shard at its next change of owner. A drain [now replaces it](drain-with-damaged-manifest.md).

## Test and cost

The scenario `damaged-manifest-of-live-owner` failed before. There is no cost.
