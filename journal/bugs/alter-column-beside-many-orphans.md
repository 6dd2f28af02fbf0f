# ALTER COLUMN times out beside millions of orphans

**Found by** an independent model tester of the fixes after 0.4.0, which takes 1.8 s.

**How it shows.** Beside 6,000,000 orphans, an alteration of an unrelated column of their parent fails with `STATEMENT_TIMEOUT`.

**Cause.** It [compares the identities](alter-column-violation-count.md) of the violations before and after. Each row lexed and hashed the names of its key again.

**Fix.** That part of the identity is built once for each key, after which a release build took 7.5 s. Now the alteration lists no violations if the column is on neither side of a key,
and its table has no generated column and no temporary trigger. The original case takes under 0.1 s.

**Test.** `alteration_of_a_column_outside_all_keys_lists_no_orphans` failed before. It uses the limit on memory, which unlike a duration is deterministic.

**Open.** Other alterations still need time and memory for each orphan. A comparison of counts, as in 0.4.0, would let a new orphan commit.
`key_column_can_be_altered_beside_many_orphans` is expected to fail.
