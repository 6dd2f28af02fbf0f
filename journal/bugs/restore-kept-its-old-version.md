# A restored database kept its replaced pages in the write budget

**Found by** 5 of 150 seeds of `archive-under-faults`, once an export pinned the logged version instead of the durable one.

**How it showed.** Long after the faults, a write got `OVERLOADED`, although no transaction or export was open.

**Cause.** A replaced version is freed by the next commit, by a read of the durable version, or by a snapshot that writes a layer. A restore has no changed page, so only a later read freed it.
The scenario's export after each step had done that, and hidden the leak.

**Fix.** Each snapshot frees the replaced versions of all its shard's databases.

**Test.** `cluster_is_recovered_from_an_archive_that_was_written_under_random_faults`, unchanged.
