# A dump with large index keys could not be imported

**Found by** an independent model tester of the operator's tools, in 0.4.0.

**How it showed.** The import of a dump with an index on 16 values of 9 MB failed with `TRANSFER_TOO_LARGE`.

**Cause.** `CREATE INDEX` merges sorted runs, with a buffer for the largest key of each.

**Fix.** The export estimates those buffers from `dbstat`. An index whose estimate exceeds the import's shared heap precedes its rows, and so needs no sort.
A dump of another tool still needs that order by hand.

**Test.** `dump_with_large_index_keys_is_imported`, which was an expected failure.

**Cost**, not measured: a SQL export reads the pages of each index once, and such an index is filled row by row.
