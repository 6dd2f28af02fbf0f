# In a table WITHOUT ROWID, a new orphan passed for an older one

**Found by** an independent model tester of the fixes. No release had it.

**How it showed.** A transaction dropped any parent table, deleted an older orphan, and inserted another row with the same dangling value. It committed.

**Cause.** `PRAGMA foreign_key_check` reports a null rowid for such a table, so both rows had the same identity in the recount.

**Fix.** `flotillaIdentifyViolation` records the primary key instead. Tables with a rowid already had a row's identity.

**Test.** `older_orphans_without_rowid_are_identified_by_their_primary_keys`, which failed before.

**Cost.** An older orphan whose primary key changes in such a transaction counts as new, as does one whose rowid changes.
