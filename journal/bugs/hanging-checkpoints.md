# A node whose segment uploads hung kept its shards

Found by an independent model tester of stress. The PUTs of one node's segments hung. Once its unsegmented records reached their limit, every write to its shards failed after 30 s.
The node logged nothing, passed `/health?strict`, and kept its shards.

## Cause and fix

A node's health covered its heartbeats, log, reads and blobs, but no upload of a checkpoint. A checkpoint's age alone shows nothing, since checkpoints are paced.
So after 3 s the node uploads a small probe under each prefix that checkpoints write. If that hangs while a peer's probe succeeds, the node gives away its shards, which needs no
upload of its own. It is not fenced, because its next incarnation would join and have the same fault. If the probes of its peers hang too, it only reports the hang.

## Twins

Packs, manifests and node records have the same gap, and are covered. Not covered: a fault that stops only uploads above the probe's 64 KiB. Peers of release 0.3.0 do not know the
request for a probe, so beside them alone a node only reports the hang.

## Tests and cost

The scenarios `hanging-checkpoints` and `shared-hanging-checkpoints`. A node makes four PUTs and deletions every 3 s while a checkpoint is older than 3 s.
