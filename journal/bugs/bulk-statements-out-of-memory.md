# A bulk DELETE and a sort of large rows failed with SQLITE_NOMEM

**Found by** an independent model tester of the storage, in 0.5.0. Both are within the documented limits.

| How it showed | Cause | Fix in `spilling.c` | Test |
|---|---|---|---|
| A `DELETE` of 12 million rows failed if the table had a foreign key | With a key or a trigger, SQLite first collects the rowids in memory, at 24 bytes each | Each 131,072 rowids move to an ephemeral table, which can spill. Rows are still deleted in ascending order | `delete_with_a_foreign_key_exceeds_the_memory_limit`, also for a cascade |
| A sort of 300 rows of 1.1 MB failed | Each such row is a run, and the merge holds one row of every run | While the runs' largest rows exceed 32 MiB in all, a pass merges up to 16 adjacent runs into one | `sort_of_large_rows_exceeds_the_memory_limit` |
| Twin: so did an `OR` that searches several indexes | It keeps the rowids that it has returned, to skip duplicates | Those after the first 131,072 go to an ephemeral table | `search_of_several_indexes_exceeds_the_memory_limit` |

Each test failed before. With both limits set to 1, so that nearly every such statement takes the new path, 583 files of SQLite's own tests had no new failure. Its 67,887 fault cases of the sorter passed too.

**Not built.** An ephemeral table for every `DELETE`, as `UPDATE` has, would open one for each parent row of a cascade. Larger runs alone do not bound the merge: rows of 32 MiB leave room for only a few.

**Cost.** On a loaded machine, a `DELETE` of 2 million rows took 430-520 ns of processor time a row instead of 190-310, and one of 100,000 rows 320-350 instead of 260-310.
A pass reads and writes the sort once more, and needs scratch space for both copies. Such an `OR` runs one more opcode for each row.
