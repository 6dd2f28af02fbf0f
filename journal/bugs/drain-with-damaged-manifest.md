# A drain discarded an idle shard whose manifest was damaged

An independent model tester noted it in the code. On two real nodes, of 0.3.0 or of `b3f189e`, the manifest of an idle shard was deleted and its owner got SIGTERM. Reads then failed with `STORAGE_ERROR`.

## Cause and fix

Only a snapshot [replaces a damaged manifest](damaged-manifest-of-live-owner.md), and a shard without changes wrote none. No receiver could load the shard, so the drain released it, and with it the only list of its databases.
The last snapshot before such a release now reads the manifest, and writes it again unless it is the one that the owner knows.

## Twins

The snapshot that an admin request asks for uses the same function. After a kill, the damage still stops the shard.

## Test and cost

The scenario `drain-with-damaged-manifest` failed 8 of 8 seeds before. The real nodes now return the rows. A drain makes one more GET for each shard that no node takes.

A second tester showed that on a slow or stalled store, the drain gave that snapshot only 1.5 s. It now waits for it if the manifest is lost, and spends up to 5 s more on the manifests of shards that it leaves
to a takeover. `slow-drain-with-damaged-manifest` failed before, and one of its seeds needed the latter. An outage that outlasts the drain still stops the shard.

A third tester showed that the drain did not wait for an outdated manifest of its own epoch, since `has_lost_manifest` compared epochs. It now compares versions, which every epoch raises too.
`drain_on_a_slow_store_replaces_an_outdated_manifest` failed before.
