# One node's option or clock deleted the history, or stopped the backup

Found by a model's design review, and by an independent model's trial of the manual.

- A node with `--history-retention 0s` joined a cluster with 30 days for 20 s. Half of the forks at an earlier time were then refused, and so was the recovery from the archive.
- A node that was restarted without `--archive` silently stopped the backup of its shards.
- A clock that was ahead for one expiry deleted steps, logs and archived bases, and left the start of the history in the future. One that was behind let its log expire early.
- With a short retention, the archive's expiry deleted the packs that a running recovery had selected, one snapshot period after the next base.

**Cause.** Every deletion followed the local clock minus a local option.

**Fix.** [The bucket stores the retention, the archive and one horizon](../backup-policy.md), which all deletions follow. A segment retires at the later of the node's time and the store's.

**Tests.** The scenarios `differing-backup-options`, `changed-backup-options`, `recovery-beside-expiry` and `expiry-with-wrong-clock`, with the mutations `adopt-any-backup-options` and `expire-by-own-clock`, and `tests/commands/backup_policy.rs` on processes.

**Cost.** A shorter retention and any change of the archive need an option. An upgraded cluster keeps 90 days until a node is given a retention.
