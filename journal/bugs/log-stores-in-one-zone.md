# Two log buckets in one zone were accepted

Found by an independent model tester of the stores. Two S3 Express buckets with the same zone id in their names, and without `?zone=`, passed the check. That zone then held a quorum.

**Cause.** Only the optional parameter was compared.

**Fix.** A node also compares the zone ids in the names, and refuses two prefixes of one bucket. A parameter may differ from the id, since zone names are valid there. The commands no longer make the check, because they may name an old and a new bucket of one zone.

**Test.** `log_stores_must_not_share_a_zone`.

**Cost.** Such a cluster must replace one bucket when it is upgraded.
