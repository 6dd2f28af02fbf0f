# ALTER COLUMN passed the limits on time and memory

**Found by** an independent model tester of the engine, in 0.4.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Beside 800 views and a full-text table, it ignored the timeout and `cancel` | The search for dependent triggers was cubic, without a progress check | A work list, with a check for each comparison | `alter_column_finishes_beside_many_views` ran for over a minute before |
| A crafted schema made it allocate 3 to 4.4 GB | The results of its queries were in no account | They count against the database until the statement ends | `alter_column_counts_the_rows_of_its_queries_as_memory` failed before |
