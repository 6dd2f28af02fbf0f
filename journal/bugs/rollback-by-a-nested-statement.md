# An acknowledged ALTER TABLE had no effect

**Found by** an independent model tester of the engine. 0.3.0 and 0.4.0 have it.

**How it showed.** Three pages below the size limit of an analyzed database, `ADD COLUMN` on a wide table succeeded, and the column did not exist.

**Cause.** The statement reloads the statistics with a nested query, which spilled a page, got `SQLITE_FULL` and rolled back everything. SQLite ignores that error.
[The engine's check](transaction-state-after-failures.md) for hidden rollbacks covered only explicit transactions.

**Fix.** Any write during which SQLite has rolled back now fails before it can commit, with the nested error. That covers the twins: other limits, and other nested statements.

**Test.** `alteration_fails_if_loading_the_statistics_rolls_it_back` failed before.
