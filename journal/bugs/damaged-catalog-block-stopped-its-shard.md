# A damaged catalog block stopped its whole shard after a takeover

**Found by** a model developer, from the code. The scenario below then showed it in every seed: each database got `cannot load shard`.

**Cause.** A replay needs the catalog's entry of each database in its records, and read a block even to learn that a created name was free. One unreadable block failed the claim.

**Fix.** The first record of a database that the catalog has follows an `Unchanged` record with a copy of its entry, in an optional field. A replay that cannot read a block uses that copy, and trusts the owner's check of a creation.
So the changed database keeps working too, and only the idle ones of that block fail.

The copy must equal the stored entry, because its layers are subtracted from the catalog's live bytes, and a wrong amount would delete a pack of another database. So a database enters the catalog only while it has no record after the checkpoint.
That is decided under the shard's lock, just before the manifest is stored. A record after that decision gets the new entry, which a replay ignores if the manifest was never stored.

| Option | Verdict |
|---|---|
| Skip the records of such a database | The next snapshot would drop acknowledged commits, and a restored block would then show an old state |
| Keep those records in the manifest until the block is back | Every reader of manifests, steps and bases would have to apply them, or answer wrongly. The database would stay down |
| Never snapshot that shard | Its backlog would fill the node's write budget |
| Two copies of each block | Twice the uploads, and no help for existing blocks |
| Always use the copy, and read no block | It saves a round trip, but a mistake in the rule above would then lose data in ordinary takeovers. A private build that did so passed 1,000 seeds each of `catalog-under-faults` and `random-faults`, which recount the live bytes |

**Test.** The scenario `takeover-with-damaged-catalog` kills the owner while databases enter and leave the catalog behind slow manifest writes, and damages all blocks.

**Cost.** One record of about 150 bytes, and 30 for each layer, when an idle database changes. A commit has three more lookups in its shard's maps.

**Not covered.** The records of earlier releases have no copy, and a replay uses none among records that a repair has partly given up. Those still need their blocks.
