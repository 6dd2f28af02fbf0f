# ALTER COLUMN miscounted violations of foreign keys

**Found by** an independent model tester of the engine, in 0.4.0.

**Cause.** Its `UPDATE` changes SQLite's count of violations under another definition than the one that produced the count.

| How it showed | Fix | Test, which failed before |
|---|---|---|
| A conversion cancelled another table's deferred violation, which committed. After the removal of a violated key, `COMMIT` failed | If the transaction has a violation at the alteration, its commit [counts the rows](../foreign-key-default.md) | `alter_column_keeps_the_count_of_violations_exact` |
| An older orphan failed the addition of `NOT NULL` | An `UPDATE` that can change neither a value nor its parent runs without keys | `older_orphan_fails_no_alteration_that_keeps_its_type_and_key` |
| A twin: so it did on a stream with any temporary object | Only a temporary trigger on that table keeps the keys on | `older_orphan_fails_no_alteration_beside_temporary_objects` |
| A twin: a parent's change from `NOCASE` to `RTRIM` repaired one orphan and created another, so the counts were equal | It compares hashes of [the violations' identities](deferred-key-identity.md), for 32 bytes of the memory limit per orphan | `alteration_that_repairs_an_orphan_creates_no_other` |

**Open.** An orphan in the column still fails a change of its type or its key. Temporary triggers [no longer matter](alter-column-fired-temporary-triggers.md).
