# `verify` named only the first damaged object, and missed packs of the history

**Found by** an independent model tester of the operator's tools. A database had lost five packs, and `verify` named one. And `verify --history` exited with 0 without the packs
of a large commit that another had replaced before the next snapshot, although a restore needed them.

**Cause.** The command read each shard and database as a node does, which ends at the first error. So one blob or catalog block hid all other damage of its shard.
The check of the history read the layers of snapshots, but not those that records name.

**Fix.** After an error, the command checks each object by itself: the database's layers, or the shard's catalog blocks, layers, blob parts and receipt files. The check of the history shares that code,
and decodes the records of its steps and those after the checkpoint. A `Replace` does not state its page size, so the hash of a layer's first image selects among the eight.

**Tests.** `verify_names_all_damaged_objects_of_a_database_and_of_a_shard` and `verify_finds_missing_packs_that_only_a_record_of_the_history_names`, which both failed before.

**Cost.** None for a plain check of an intact bucket. `--history` decodes each record, and can read a large commit's layers twice. A damaged catalog block still hides the layers that only it names.
