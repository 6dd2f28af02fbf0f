# A node on a copy of the bucket joined the original cluster

Found by an independent model tester of the operator's tools. A node was started on a copy of an idle cluster's prefix. The
original listed it as ready, gave it a third of the shards and forwarded writes to it, which it logged in the copy. After it
had left, 10 of 24 databases were older or gone, and `verify` found no problem.

## Causes and fixes

| Cause | Fix |
|---|---|
| A copy has the peer key, and a receiver accepted any sender | A receiver reads `nodes/SENDER` in its own store before it accepts a first message, and a voter does so for the target of a vote |
| A copy has the original's node records, so that check passes in the other direction. A node of 0.3.0 does not make it at all | A node sends a member nothing but `CheckSender` until the member has accepted that. If the member does not know the request, its heartbeat must change in the sender's store |
| A giver forgot a shard when the receiver's reply had a higher epoch | It reads the manifest after the reply, and releases the shard if that still names it |
| A claim that found itself as the manifest's owner loaded the shard without its own log | That case has no path of its own any more. The claim raises the epoch and inherits its own log like any other |

The node on the copy now finds the heartbeats of the copied members standing still, seals their logs in the copy, and serves alone.
The refusal is not `TargetIsGone`, which would be 3 s faster: a node whose record was deleted would then fence each new node.

## Twins

- An outdated copy of a manifest omits the logs of later owners. A claim or a release now refuses one whose epoch is below the
  one that the node knows. After a restart of all nodes, nothing knows that epoch.
- Seals, failures and routes that peers report change only the view. A claim reads the node record and the manifest itself.
- Not covered: the original runs 0.3.0 and its heartbeats are replicated to the copy continuously.

## Tests

The scenarios `copied-bucket`, `copy-beside-older-release`, `undone-release` and `undone-move`. Each failed before.

## Cost

One more GET for each move, and one more round trip at the first contact with a member. Beside nodes of 0.3.0, a joining node waits
about a second for their heartbeats.
