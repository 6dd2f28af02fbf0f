# `verify` and `export --store` failed beside a busy cluster

**Found by** three independent model testers: of storage, of operations, and of the data tools.

**Symptom.** With steady updates, `verify` reported a missing pack and exited with 4, and the export failed. Without the node, the bucket was intact.

**Cause.** An owner deletes a pack right after the manifest that replaces it. Both commands read the whole database up to three times, and reported the last miss.

**Fix.** A miss is damage only if a manifest that is read after it still names the pack. Otherwise `verify` checks that region's current layers one by one, which always ends.

The export keeps its file, switches to the latest manifest, and downloads only the pages that are missing or may have changed. It polls the manifest meanwhile. A snapshot adds at most one
layer of changes to a region, as its newest, so between consecutive manifests all other new layers are merges, which change no page. After a missed
manifest, every page of a new layer counts as changed. That costs only time.

| Rejected | Reason |
|---|---|
| A grace period before deletion | Any fixed time fails for some size and link, and the bucket grows by the write rate times that time |
| Comparing the page hashes of the indexes | Tenants can make them collide |
| A pin in the bucket | The commands have read-only credentials |

**Result.** On a shared machine, one run each: 196 MiB on a link of 12.5 MB/s, with updates of up to 8 MB/s, took 21 s. 59 MiB on 5 MB/s, with updates of up to 3 MB/s, took 19 s.

**Limit.** No reader can finish if pages change faster than its link carries them. The export says so after 2 minutes without progress.

**Cost.** A SQLite file for standard output now passes through `$TMPDIR`. An export reads its manifest four times a second.

**Twins.** The checks of segments and receipt files, and the load of a shard, already read the record or the manifest again.

**Tests.** `packs_that_are_replaced_during_each_read_are_not_damage`, and `export_over_a_slow_link_shows_one_state_of_a_busy_database`, whose two sums differ if a page is stale.
