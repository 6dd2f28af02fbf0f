# The pages of a deleted database could stay for ever

The manual stated it as a limit, and a model's audit listed it as a defect. A small database shared its packs with a larger one. Long after its deletion and the retention, two packs still had its rows in plain text.

**Cause.** Compaction rewrote a pack only once a third of the shard's bytes was garbage.

| Option | Verdict |
|---|---|
| Rewrite the packs of the database's layers | Misses the layers that merges had replaced, which no manifest names. Not built |
| Rewrite every pack with garbage after each deletion | A shard with frequent deletions would rewrite itself in each period. Not built |
| **Mark those packs, and rewrite them together once a rate has paid for it** | Chosen. 256 KiB for each snapshot period, and at most a week of default periods |

The marks are in the manifest, so they survive moves. A merge that was running at the deletion can still store a layer of that database, so its manifest marks packs again.
Databases that were deleted before the upgrade, or in the records that a recovery replays, are purged only with their shard's next deletion.

**Twin.** After a takeover, an idle shard deleted its sweep's packs as soon as its last step had expired. Those included the step itself, so its expiry could not read which other packs to delete. Two of eight seeds showed it. The steps now go first.

**Test and cost.** The scenario `deleted-pages-in-idle-shard`, which searches all objects for the rows, and failed without the fix. A shard with deletions uploads up to 6.4 KB/s more, or its packs with garbage once a week.
