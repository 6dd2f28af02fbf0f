# Turso's push

The client sends its changed rows as one batch: `BEGIN IMMEDIATE`, a `CREATE TABLE` of its progress table, a statement for each row, its progress, and `COMMIT`. Each step has only the condition that a transaction is open.
So a failed step skipped nothing, and the rest committed. The engine recognizes the batch by its second step. All statements below were captured from `@tursodatabase/sync` 0.7.1.

## Failures

The first failure rolls back, and the client's conditions skip the rest. Aborting the transaction instead would repeat the message in each of 100,000 steps.
The client ignores *any* error of an `ADD COLUMN` step, so a rollback there would look like a success. The next step reports that error instead.

## Foreign key actions

`REPLACE` of a parent arrives as `DELETE` and `INSERT`. With foreign keys on in the replica, `pyturso` 0.8.4 sends the rows that its actions changed as steps of their own.

The first design assumed that of 0.7 too, which was wrong. In its table `turso_cdc`, the later records of a statement take the ids of its action's first records. So a cascade to one child leaves no trace, and one to three children leaves two.
`ON UPDATE CASCADE` loses rows too. With one child, `REPLACE` has the same steps and the same last change id whether the keys are on or off. A batch can also end between a parent and its children, in both versions.

| Option | Result |
|---|---|
| Refuse a push in which an action changes a row | The replica keeps the change in its log, so it could never push again |
| Turn the keys off, and check the children before the commit | A scan of each child table for each push |
| SQLite's `SQLITE_FkNoAction` | It still runs the actions that the schema has cached |
| Compile no action, and defer each key | A lost row blocks the replica, which has no child to delete. If the key is reused, the new parent gets that child |
| Infer the lost rows from gaps in the change ids | Each commit leaves a gap too, even of a statement that changes nothing, and a push names only its last id |
| **As before, but at the end run the actions of the keys that are still absent** | Those children would be invalid anyway. A replica whose keys are off loses them, as the schema declares |

If a removed key exists again, its remaining children are either kept or lost rows. They stay if the client is 0.8, which compares keys with `IS`; if the push writes them later; or if they outnumber its steps, each of which
displaces at most one record. Otherwise the push is refused, since either guess would be silently wrong for some program. An `UPDATE` of those children, or their deletion on the server, lets it through.
No server can do better. With version 0.7.1 and one child, `DELETE` and `INSERT` of its parent with the keys on sends the same two steps and the same last change id, 4, as with the keys off and a statement in between that changes nothing.
The first replica has no child, and the second has it.

## Statements that mean something else on the server

| In the replica | Sent | Decision |
|---|---|---|
| `UPDATE` or `DELETE` without a primary key | `WHERE rowid = ?`, which `pyturso` 0.8.4 quotes | Refused |
| `UPDATE t SET code = 'b'` on the key `'a'` | `SET "code" = 'b' WHERE "code" = 'b'` | Refused if no row matches |
| NULL in a key | `WHERE "b" = NULL`. Later versions send `IS` | Refused |
| A write, then `DROP COLUMN` | The old values under the new columns' names, by index | Refused if the index of a named column changes. An earlier batch with such a write looks correct, and commits |
| `CREATE TABLE u AS ...`, `DROP TABLE t`, `RENAME` | An empty `u` without a key, and the `DROP` | Refused if a newer table without constraints may lack the rows: one of this request that shares a column and has fewer rows, or an empty one whose columns include or are among those of `t`. A copy that renames each column is missed |
| A request that arrives after its retry | Progress that is not above the stored one | Refused |
| A retry that read its progress before the first request committed | The same changes, and later ones | Refused if it begins with the changes of a push whose progress the client has not read |

For rowids, the first idea was a `VACUUM` that keeps them. But a pushed `INSERT` has no rowid, so any other writer's insert shifts them too, as does a deleted last row or a restore.
A push names no revision and a pull no client, so the server cannot tell when rowids agree. This refusal breaks programs whose only writer was one replica.

A push names only its last change id, and the batches of one push read no progress between them. So only their contents tell such a retry from a next batch. A retry with no further change has the same last id, so an equally long batch with enough new ids is a next one.
That assumes that skipped changes do not raise the last id, which was not tested. A longer batch that begins with all of its predecessor still fails once. The owner keeps a hash of each unread push in memory,
and misses a retry after a takeover. If the replica *pulls* before its first request commits, it renumbers the changes, and its requests equal those of a replica that has made them twice.

An `UPDATE` or `DELETE` of a row that another writer has deleted succeeds: that equals the order in which the push came first.
A `DROP` of a table or column that another writer has dropped still fails. Ignoring it would commit a rebuild that begins with an unsent `RENAME`, whose only failing step is that `DROP`.

## Restores

The progress table is in the database's pages, so a restore set it back.

| Option | Result |
|---|---|
| Write the rows back in a second commit | A crash or a push between the two repeats the changes |
| Edit the file on the node that runs the restore | It needs scratch space for the whole file, and misses a push during the upload |
| **The owner runs the SQL on the uploaded pages, under the write lock** | The changed pages join the restore's one commit |

If either state is damaged, the restore goes on without the rows and logs a warning, since it is the remedy for damage.

## Recoveries

`flotilla restore --timestamp` already replays each shard twice, since the earlier state takes the later revocations. It now also runs the restore's SQL on each database whose two states differ.
For a database that was deleted in between, the later state is the one before its last deletion. An unreadable state is reported as damage, and the database is recovered without the rows.

| Option | Result |
|---|---|
| The first owner copies the rows | It would need the archive, and a push could come first |
| Examine only databases with a sync generation | A replica can push before it has pulled |
| **The command runs the engine on the archive's pages** | The changed pages join the shard's new pack. Idle databases cost nothing |

Without `--timestamp` nothing is copied, so replicas push again what the archive lacks. That also holds for a wrong push that never reached the archive. `export` and `list` show the earlier state unchanged.
