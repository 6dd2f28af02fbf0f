# A new orphan passed for an older one

**Found by** an independent model tester of the upgrade. No release had it.

**How it showed.** In a transaction that dropped any parent table, a new orphan of a deferred key committed if it reused the rowid of an older one, or its
table reused a root page. With `auto_vacuum`, an older orphan failed the commit, since the drop moved its root page.

**Cause.** The recount identified a violation by root page and rowid. SQLite reuses both, and neither says what the row refers to.

**Fix.** `PRAGMA foreign_key_check` returns the recount a record of each violation: both tables' names, the key's column names, the rowid and the key's values.
The records are compared whole, as multisets. So a `COMMIT` succeeds only if each dangling reference that it leaves was there before, whatever the statements were.

**Twins.** One key without a matching unique index made the whole check fail, which counted as no violation. Now only that key is omitted. A rebuild of a temporary parent was not checked.
A table `WITHOUT ROWID` was compared by the number of its orphans.

**Tests.** `older_orphans_are_identified_by_their_rows`, `older_orphans_are_identified_by_their_columns_and_values`,
`key_without_a_unique_index_hides_no_orphan_of_another_key` and `rebuild_of_a_temporary_parent_leaves_no_orphan`. All failed before.

**Cost.** An older orphan fails the `COMMIT` if the same transaction drops a parent and also renames the orphan's table, its parent or its key's column. 0.3.0 refused that only if the transaction had a
deferred violation at or after the drop. `older_orphan_of_a_renamed_table_fails_no_commit` is the expected failure. Neither the root page nor the rowid in `sqlite_master` tells a rename from a drop
and a creation, and a log of the renames would have to follow savepoints and rebuilds, where a mistake accepts an orphan. Each orphan also takes its record's size in memory during the check.
