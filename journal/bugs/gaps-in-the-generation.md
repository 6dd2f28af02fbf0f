# Two gaps in the detection of copies lost commits

**Found by** an independent model tester of [the generation](../bucket-generation.md), before a release.

**A change of all log stores fenced no node.** A node of 0.5.0 had lost the main bucket, and the upgrade also replaced its log stores. It then acknowledged 12 commits, and all were lost.
A damaged `generation` did the same. Without a generation, a bucket was treated as a copy, whose logs are sealed by reads alone.
Such a change is now refused while a log is unsealed, unless the operator passes `--store-is-copy`. Test: `change-without-generation`.

**A backup that was copied over a bucket with log stores was served,** once the node had new log stores, as its error advised. Only the old log stores held the evidence.
The marker is now always written, at one more PUT and DELETE a second for the cluster. Test: `overwritten-main-bucket`, whose seeds with log buckets now replace them half of the time.

## A damaged generation stopped a start

After a full stop, a damaged or deleted `generation` counted as number 0, so the log buckets were ahead, and the true bucket looked like a copy. The error did not name the object, and `verify` did not read it.
The marker is written between the main bucket and the log buckets, so the last one now stands in for the number. `verify` reports the object, and a damaged `backup-policy` or `timeline`.
Tests: `damaged-generation`, and `copy-with-damaged-generation` for the copy that must still be refused. A backup whose own `generation` is damaged, and which is written over a bucket with later markers, is not noticed.

The same tester found that [a copy accepted the original's archive](copy-writes-to-the-archive.md).
