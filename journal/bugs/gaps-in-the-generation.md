# Two gaps in the detection of copies lost commits

**Found by** an independent model tester of [the generation](../bucket-generation.md), before a release.

**A change of all log stores fenced no node.** A node of 0.5.0 had lost the main bucket, and the upgrade also replaced its log stores. It then acknowledged 12 commits, and all were lost.
A damaged `generation` did the same. Without a generation, a bucket was treated as a copy, whose logs are sealed by reads alone.
Such a change is now refused while a log is unsealed, unless the operator passes `--store-is-copy`. Test: `change-without-generation`.

**A backup that was copied over a bucket with log stores was served,** once the node had new log stores, as its error advised. Only the old log stores held the evidence.
The marker is now always written, at one more PUT and DELETE a second for the cluster. Test: `overwritten-main-bucket`, whose seeds with log buckets now replace them half of the time.

## Open

- A staging copy accepts the original's archive, since it carries the same timeline. The original's recovery then exited with 0, and had the copy's rows. 0.5.0 does so too.
  No fix was tried: the archive should record its main bucket's name. `copy-with-same-archive` is expected to fail.
- A damaged `generation` after a full stop makes the true bucket look like a copy. The error does not name the object, and `verify` does not read it. `damaged-generation` is expected to fail.
