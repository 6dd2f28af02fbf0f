# Deleted last batches went unnoticed

Found by an independent model audit, as an expected failure that no page listed. If someone deletes the batches of a killed node after its last heartbeat, their commits vanish without an error.

**Cause.** The bucket then equals one to which they were never uploaded.

**Partial fix.** A reply to a ping now has the durable LSN, and the sealer takes the higher of that and the heartbeat's. With a surviving peer, the window is 100 ms instead of a second. The scenario `deleted-latest-batches-beside-peers` shows it.

**Still open.** A complete fix must store evidence elsewhere before each acknowledgment. A second object doubles the PUTs, and can be deleted too. A peer adds a round trip to every commit, and may die as well. Three log buckets are that fix for deletions in one of them.
`deleted_batches_after_the_last_heartbeat_are_an_error` stays an expected failure. A bucket that is [emptied beneath its connections](../zones.md#a-bucket-that-is-emptied-beneath-its-connections) has one too.

**Cost.** A few bytes in each ping.
