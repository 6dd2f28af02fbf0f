# A Turso push changed other rows than the replica had

- **Found by** an independent model tester of the clients, and an independent model tester who tried public reports of other systems.
- **How it showed.** A `REPLACE` of a parent deleted its 100 children. After a `VACUUM`, a `DELETE` removed another row. An `UPDATE` of a text key and a `DELETE` with NULL in a key did nothing, and after `DROP COLUMN` values went to other columns.
- **Cause.** The client sends row changes as SQL. The server ran its foreign key actions on them, and the client identifies some rows and columns wrongly.
- **Fix.** A push runs actions only at its end, for keys that stay absent, and is refused if a statement can mean another row or column ([design](../turso-push.md)).
- **Test.** `crates/sql/engine/tests/engine/turso_push.rs`, `tests/clients/javascript/replica-writes.test.ts` and `replica-differential.test.ts` beside it.
- **Cost.** A replica cannot update or delete rows of a table without a primary key. Each push discards its connection's compiled statements.
