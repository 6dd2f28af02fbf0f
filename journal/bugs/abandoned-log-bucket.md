# Nodes waited for an abandoned log bucket

After `repair --abandon-log-store`, a restarted node stayed unready in 6 of 8 runs on real processes. Only the repair process knew of the abandonment.
The manifest of a shard that had moved since its last snapshot names parts of batches, and a read of those waits until a quorum of their buckets has answered.

The registry now lists the abandoned buckets, so a node forms the same quorum as the repair, and then reads the segments. The same runs hung in 0 of 4.
The existing test had one node, and so no moved shard.
