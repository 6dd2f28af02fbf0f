# `export --store` mixed two states

**Found by** an independent model tester of the operator's tools. During a slow download, the database got a commit of over 16 MiB, or a restore, and then a small commit. The file had 52,616 of the
53,125 changed rows, passed `integrity_check`, and the command exited with 0.

**Cause.** Between consecutive manifests, the export took only a region's newest layer for changed, and all other new layers for merges ([the earlier fix](bucket-reads-beside-writes.md)).
Large commits and restores came later, and put their layers below the snapshot's.

| Option | Verdict |
|---|---|
| Count every new layer as changed | Right, and landed first. But each merge then repeats the download of a whole region, which a slow link beside a busy database may never finish |
| Compare page hashes | Tenants can make them collide. Not built |
| **Store the sequence number of the shard's last `Replace` in its manifest** | Chosen. Merges are skipped only if none has followed the previous state. Without the field, any record may have been one |

**Twin.** A takeover or a repair can discard a large commit, which uncovers older layers. After a change of the epoch, the pages of removed layers count as changed too. That was found by reading, and has no test.

**Test.** `export_shows_one_state_after_a_large_commit_or_a_restore`, whose file had 17,841 of 21,313 changes before.

**Cost.** A few bytes in each manifest.
