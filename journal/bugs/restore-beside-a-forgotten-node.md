# A forgotten node replaced the manifests of a restored bucket

An independent model tester noted it in the code, and the simulator reproduced it in 12 of 12 seeds. A bucket was restored in place while a node was cut from it. That node returned and got a write,
and the shard then failed with `STORAGE_ERROR`, without the manifest that had the restored cluster's commits.

**Cause.** An owner [replaces a manifest](damaged-manifest-of-live-owner.md) with a lower version, once it knows that it is not sealed. A log upload showed that. But the restored cluster cannot seal a node whose record the restore has deleted.

**Fix.** An owner replaces a readable manifest only while its own node record exists.

**Twins.** A node whose record is in the backup is a member of the restored cluster. A forgotten node still acknowledges writes that no other node will see, and still stores a manifest that is missing,
so all nodes must be stopped before a restore.

**Test and cost.** The scenario `restore-beside-forgotten-node`. The replacement makes one more GET.
