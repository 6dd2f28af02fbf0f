# A backup that was copied over the bucket was served

Found by an independent model audit of 0.5.0. Release 0.4.2 refused such a bucket while newer objects remained. 0.5.0 served old data, and accepted revoked tokens.

**Cause.** The [watermarks](../manifest-watermark.md) that replaced the earlier check have fixed keys, so the backup overwrites them too.

**Fix.** Each [generation](../bucket-generation.md) leaves a marker under a new key, or goes to the log buckets. Nodes and commands refuse a bucket whose marker is ahead, and nodes one whose log buckets are. A backup from before the upgrade has no generation to restore, and shows by the version of `cluster`.

**Tests.** `backup_that_is_copied_over_the_bucket_is_refused`, the scenario `overwritten-main-bucket`, and the mutations `ignore-newer-objects` and `ignore-later-generation`, which lose commits.

**Cost.** Two GETs and a listing at each start, and the writes in the page above.
