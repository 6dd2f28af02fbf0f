# One damaged object stopped a whole recovery

A model's review of the design flipped a byte of the last base, and no recovery finished, even to an earlier time. By its reading, one missing pack in the main bucket froze the complete time of all shards, and corrupt packs were copied twice unchecked.

Each error ended the command, the complete time waited for each base, and nothing could check a pack without its manifests.

A recovery now falls back to earlier bases, continues after missing records as a repair does, and names the objects and databases. A shard without any base gets no manifest, so that it is not taken for empty.
Each copy checks the hashes in the pack. An owner writes no base that has damage which the last one lacks, since that base's chunks have the same pages. `cluster` and the reports have two copies.

The check costs one decompression and one hash for each archived page. The tests are `damage-of-each-archived-object`, `damaged-pack-before-its-copy` and
`recovery_names_what_each_deleted_object_costs_also_when_it_is_repeated`, with the mutations `copy-packs-unchecked` and `archive-damaged-base`.
