# An import starved for the write budget while it held the write lock

**Found by** an independent model tester of overload.

**How it showed.** At `--memory 2GB` and 7,500 commits a second, 33-80% of the imports took over 3 s or timed out. One in the busiest database failed 18,802 of its commits.

**Cause.** Snapshots were planned to free exactly what the waiting write lacked. Smaller commits used the budget while those ran, so the usage never fell that far.

**Fix.** They free an eighth of the budget more.

**Test.** `snapshots_free_more_than_a_waiting_commit_lacks`. `a_waiting_commit_causes_snapshots_only_if_they_can_admit_it` now expects three snapshots instead of two, for that margin.

**Cost.** Earlier snapshots, only while a write waits.
