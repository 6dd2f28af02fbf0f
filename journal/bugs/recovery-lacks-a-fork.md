# A recovery had a parent's `DELETE`, but not the fork before it

- **Found by** an independent model tester of the operator's tools. 0.5.0 has it too.
- **How it showed.** A database was forked, and rows were then deleted in it. After the loss of the main bucket, neither recovered database had those rows, and the command exited with 0.
- **Cause.** Shards are archived independently, and a fork needs its packs as well as its record.
- **Fix.** A fork, or a restore from another database, logs a mark in its source. A recovery that may lack the copy ends the source there, with its latest settings, also if its name was deleted or reused.
  [The design](../archive-completeness.md#a-fork-and-its-source) has the options.
- **Test.** `recovery_without_a_fork_has_the_rows_of_its_parent`, which was an expected failure, and `recovery-without-fork` and `base-with-unarchived-copy-mark`, each of which catches a mutation.
- **Cost.** A round trip to the store for each fork. Such a source loses its commits after the fork, all of which are after the complete time.
