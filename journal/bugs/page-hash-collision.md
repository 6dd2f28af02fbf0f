# A chosen blob made the page cache undo an UPDATE

Found by an independent model tester of the storage layer.

## How it showed

An `UPDATE` replaced a blob by one that gave its page the same XXH3-64. Such a pair needs no search. The new value was read until the next
snapshot, and then the old one. A later write to that page made the old value permanent. `integrity_check` and `verify` were clean.

## Cause

The memory cache's key was the database, the page number and the page's hash, so that one entry served all versions.

## Fix

The key is the database, the position of the layer that has the page, and the page number. A layer never changes, so no content decides
what an entry stands for. A replayed diff is applied on each read, since it has no position.

## Twins

| Use of XXH3 | Result |
|---|---|
| The body of a keyed request | The same mistake: a second body with an equal hash got the first one's response, and did not run. It is now 64 bits of BLAKE3 over the database's id and the body. An application's users, who may choose parts of a body, do not know that id. Stored receipts with the old hash still match until they expire |
| Disk cache, layers, diffs, batches | Found by position. The hash only detects damage |
| Fingerprints of receipt keys | They select a block, and the key itself is compared |
| Batons | The checksum is no secret. The stream's id and nonce are random |
| Shards and placement | A collision only shares an owner |

## Tests

`client_port/hash_collisions.rs` has the page and the request body. Both failed before.

## Cost

After a compaction, a cached page is decoded again from the block cache.

## A regression in rolling upgrades

An independent model tester of upgrades showed that an owner of 0.3.0 answered the repetition of a committed write with `IDEMPOTENCY_KEY_REUSED`, 1,630 times in 70 s, if a newer
owner had stored its receipt. A node then stored the old hash until all members had announced a later version, and for 10 minutes after it had last seen an earlier one. A second tester showed that a fenced
process of 0.3.0 rejoins by itself, and that a change of the kind made the repetition of a keyed read miss its kept outcome, whose key now always has the cryptographic hash.
`receipts_suit_a_member_of_an_earlier_release_while_it_may_return` tests the choice, and `repetition_gets_its_response_while_the_owner_lacks_the_version_of_a_peer` the key. A longer absence is open, with an expected failure: closing it needs both hashes in a receipt, which 0.3.0 could not read. CI has no earlier binary, so the mixed cluster was checked with the tester's script.

A third tester broke that choice twice. A node that started while the last old node was paused had never seen it, and stored the new hash at once. And a new node that reached no peer had no version,
so a cluster that never ran 0.3.0 went back to the old hash. An unknown version no longer counts: `cluster` records the time of the upgrade, and the old hash is stored for a day after it,
and after a member has last announced an earlier version. `member_without_a_version_does_not_weaken_the_hash` and the last assertion on receipts in `upgrade_keeps_the_secret_and_removes_it_from_the_bucket` failed before.
The cost is that an upgraded cluster keeps the weakness of 0.3.0 for that day, which `key_is_refused_for_a_colliding_body_directly_after_an_upgrade` shows as an expected failure.
The new field changed format version 3 before its release, so its fixture was written again.
