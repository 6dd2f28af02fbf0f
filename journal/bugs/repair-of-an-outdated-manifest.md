# An outdated manifest was reported as a corrupt node record, and `repair` then lost intact commits

**Found by** an independent model tester of the commands. 0.3.0 has it.

**How it showed.** A copy of a manifest from a few snapshots earlier was restored, and its owner was killed. Nodes and `verify` named only the intact node record.
`repair --yes` then gave up 80 commits that were all in packs, and the new owner's sweep deleted those packs.

**Cause.** The owner had trimmed its log after the later snapshots. The reader blamed the node record for any record that it did not find, and `repair` took that for a loss.

**Fix.** If an intact log lacks a record, the error names the manifest. The first version required a later record in that log, and a second tester showed that an inherited log may have none.
`repair` leaves such a shard.
An operator who has no later version can still keep the unchanged databases, by naming the shard in `--reset-shard`.
A manifest that [omits a later owner's pack](outdated-manifest.md) is never repaired: that tester saw exit code 0, after which nodes still refused it.

**Tests.** `outdated_manifest_is_named_and_is_repaired_only_on_request` and `manifest_that_omits_a_later_owner_is_never_repaired` failed before.

**Cost.** `repair` lists the packs of each damaged shard. A third tester showed that an outdated node record, or a segment with another segment's bytes, looks the same.
The error names those too, and giving up their records also needs `--reset-shard`.

**Open.** A fourth tester showed that `repair` exits with 0 while nodes still refuse the manifest, if its own records are readable, or if a later owner has left only log records. It checks only the packs of damaged shards.
Nodes serve nothing from that manifest, and `verify` reports it. No fix was tried. `outdated_manifest_without_unreadable_records_is_reported` is expected to fail.
