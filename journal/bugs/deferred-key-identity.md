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

**Cost.** Each orphan takes its record's size in memory during the check.

**Renames.** In 0.4.0 an older orphan failed the `COMMIT` if the transaction also renamed its table, its parent or its key's column. The connection now logs up to 1,024 renames of a transaction, and both lists
treat the two names of each as one. So the log need not follow savepoints or rebuilds. An orphan passes only in place of an older one with the same rowid and values, under names that a rename has joined.
`older_orphan_of_a_renamed_table_fails_no_commit` and `rename_exempts_only_older_orphans` failed before.
