# An idle shard could keep its unmerged layers

**Found** by a model developer, who looked for the cause of one failure of `collection_keeps_stored_bytes_flat`: 9.3 MB were stored for 2 MB of rows.

**Cause.** Only a snapshot or a claim starts a compaction, and an idle shard has neither. So any compaction that is lost leaves all layers since the last merge.

| Lost by | State |
|---|---|
| The owner's death | Fixed in 0.3.0, after that failure. The test kills the owner right after its writes. Without that fix, `takeover-after-stalled-merges` keeps 32 MB for 4.5 MB of rows on both seeds, which is the same symptom |
| A timeout of its downloads | `idle-after-stalled-merges` kept the same 32 MB |
| A snapshot that ends while a compaction runs which then has no result | Found by reading. The window is short |

The first is the likely cause of the failure, whose run left no record to prove it.

**Fix.** A compaction runs again if it has timed out, or a snapshot has ended since it listed the layers.

**Tests.** `idle_shard_is_merged_after_a_failed_merge`, `idle_shard_is_merged_after_a_takeover`. None has the third case.

**Cost.** In an outage, a shard with a due merge keeps trying, and logs each timeout.
