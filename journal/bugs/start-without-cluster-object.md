# A failed start turned missing manifests into empty shards

Found by an independent model tester of the core.

**How it showed.** `cluster` and one manifest were missing, as during a restore. A node started, and exited because of the former. After the operator had restored that
object, the shard's databases did not exist, and `verify` found nothing.

**Cause.** A start created the absent manifests of a step first, and only then saw that others were in use.

**Fix.** It first lists the node records, which follow the `cluster` object and are never deleted. If there is one, it creates nothing.

**Twins.** A prefix that had lost `cluster` and all manifests was initialized beside its logs, and is now refused too.

**Test.** `start_without_the_cluster_object_creates_no_manifest`, which failed before.
