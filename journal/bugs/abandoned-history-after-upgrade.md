# After an upgrade, a shard that 0.4.0 served was refused

Found by an independent model tester of the unreleased [check for outdated manifests](outdated-manifest.md). Under 0.4.0, a shard was [reset twice](reset-after-a-repair.md), or a backup was copied over the bucket
without deleting the newer objects. That release then served the shard and acknowledged commits. After the upgrade, all its databases got `STORAGE_ERROR` for good.

**Cause.** The check took any higher sequence number or epoch for proof of a later manifest. Earlier releases could continue from lower ones, and never deleted the objects of the abandoned history.

**Fix.** Only objects of a release that has the check count as proof, since such a release refuses the manifest before it acknowledges anything.

- A pack of a later epoch needs a marker of one of the store's incarnations. So that a successor leaves one, a snapshot of only inherited records has a marker too, as has a compaction before the owner's first snapshot.
- A log counts if the `version` of its node record is at least 2^40, at which a new record now starts. All releases only compare and increment that number, so the format is unchanged.

**Twins.** A reset after one with a fast clock left packs of a higher epoch, which are ignored too. `verify` still reports an abandoned log, as 0.4.0 does.
A return to 0.4.0, followed by one of the two triggers and another upgrade, is still refused.

**Tests and cost.** The scenarios `abandoned-log` and `abandoned-pack`, of which 6 of 6 seeds failed without the fix, and `undone-snapshot-of-inherited-commits`.
An outdated copy whose later objects are all of 0.4.0 is accepted, as that release accepts it. A claim that finds a pack of a later epoch lists the incarnations.

## Still open: a second upgrade

An independent model tester of this fix showed that last twin on real processes, in 2 of 2 runs: back up under 0.4.0, upgrade, write, copy the backup over the bucket without deleting the newer objects,
return to 0.4.0, write, and upgrade again. The shard serves after the rolling upgrade, but the next cold start refuses its latest manifest as an outdated copy, and `verify` exits with 4. A restore that deletes the newer objects avoids it.

**Cause.** The abandoned log is of a release that has the check, so it counts as proof, although 0.4.0 has continued from the older manifest. A claim with a grant skips the check, which delays the refusal.

**Test.** The scenario `abandoned-log-after-downgrade` is expected to fail. It emulates 0.4.0 by temporarily lowering the `version` of that log's node record.

**Why it stays open.** Three designs were examined, and none was built:

| Design | Problem |
|---|---|
| Accept a manifest that 0.4.0 wrote | The restored backup is such a manifest too, and omits acknowledged commits |
| Ignore a log that is older than the manifest's writer | Node records have no order, and 0.4.0 would store none |
| Delete the abandoned objects after a claim with a grant | In a mixed cluster, 0.4.0 may have accepted an outdated manifest by accident. Those objects are then the only copy of acknowledged commits |

Only the operator knows which history is the intended one. [The manual](../../docs/damage.md#an-outdated-manifest) has a procedure, after which the shard served in 4 of 4 runs on real processes.
