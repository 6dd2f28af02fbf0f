# A Turso replica could not push a DROP

- **Found by** an independent model tester of [the atomic push](../turso-push.md). With 0.5.0, the first push failed too, but committed its other steps.
- **How it showed.** After another writer had run the same `DROP`, the replica could neither push nor pull. A lone replica could not push after it had written a table and dropped it.
- **Cause.** Any failed step rolls the push back. The client sends `DROP` without `IF EXISTS`, and the rows of a table that it no longer has without their column names, which is a syntax error.
- **Open.** The fix below, `9100e8b3`, was undone. An independent model tester found that a rebuild through a backup table then succeeded with 0 of 3 rows, or without its table: the skipped rows lived on under another name.
  Another attempt must count skipped rows in `may_lack_copied_rows`, and tell two tables of one temporary name apart. `replica-writes.test.ts` has such a rebuild, and the expected failures.
- **Tried.** A failed step is skipped if it drops something missing, or changes a table that a later step drops.

The client sends no `RENAME`, so skipping must not commit half of a rebuild:

| The replica has run | What still fails |
|---|---|
| `RENAME t TO old; CREATE TABLE t; INSERT; DROP old` | The `DROP`, if the push has created an existing table with another definition, or with more rows than it has inserted. Two writers' equal migrations pass |
| `CREATE TABLE new; INSERT; DROP t; RENAME new TO t` | The `INSERT`, since no later step drops `new`, or one creates it first |
| A write, then `DROP COLUMN` of a column that is gone | The `DROP`, since the write may name other columns |

`RENAME t TO old; DROP old` equals the `DROP` of another writer's dropped table, so it succeeded and left `t`, like any `RENAME`. So did a rebuild whose `CREATE` was in an earlier batch.
A replica that pulls before it pushes still fails, in its own replay of the `DROP`.
