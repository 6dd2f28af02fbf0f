# A reset's fence lost the databases of another shard

Found by an independent model tester of the core, in the fix of [reset-without-fence.md](reset-without-fence.md). It was in no release.

**How it showed.** Two manifests were damaged. The owner of one shard had died, and the other shard was served from memory. The operator reset the first. The command
reported the second as not repairable, and fenced its owner anyway, which had the only list of its databases.

**Cause.** A fence is harmless only if a successor can load every shard. The command did not ask that.

**Fix.** Before a reset it reads every shard that it does not repair, as `verify` does, and resets nothing while one has a problem. That covers a live owner's damaged
segment, blob or batch too. The message names the remedy.

**Test.** `reset_is_refused_while_an_owner_has_the_only_intact_copy_of_another_shard`, with a manifest and with a segment. It failed before.

**A twin, found by a second tester.** The first version read no layer, although a fence also empties the caches, from which a database with a missing layer can still be exported. A reset now costs a whole `verify` of the other shards. The test has that case.
