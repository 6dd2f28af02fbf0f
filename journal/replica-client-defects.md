# Defects of the replica clients that no server can see

Captured with `@tursodatabase/sync` 0.7.1 and `@libsql/client` 0.18.0. Each has an expected-failure test in `tests/clients/javascript/replica-writes.test.ts`, and the last in `crates/flotilla/tests/client_port/replicas.rs`.
Those that the server can see are [refused](turso-push.md).

| Program | Its requests | A correct program with the same requests |
|---|---|---|
| Turso: files restored from a backup, then an `INSERT` and a push | `SELECT pull_gen, change_id FROM turso_sync_last_change_id WHERE client_id = ?`, and no change, since the new one has an id that was pushed | A push without new writes |
| Turso: `ALTER TABLE ... RENAME`, `CREATE VIEW` or `CREATE TRIGGER` | No step for it | The program without that statement |
| Turso: `CREATE TABLE u AS SELECT * FROM t` | `CREATE TABLE IF NOT EXISTS u (id INT, a, b);`, and no row | That `CREATE TABLE` |
| Turso: an upsert that sets the key `'a'` to `'z'` | `INSERT INTO "t"("a", "b") VALUES ('z', 1) ON CONFLICT("a") DO UPDATE ...` | An insert of `'z'` |
| Turso: with its keys on, a `DELETE` of the parent `'a'` beside `'A'`, whose children's column has `NOCASE` | A `DELETE` for the children of both (inferred from the rows of both sides, not captured) | The program with those `DELETE`s |
| libSQL: `execute("BEGIN")`, `execute("DELETE ...")` | `BEGIN;`, then `ROLLBACK;` with `close`, then the `DELETE` on a new stream. The client's pool rolls back a connection that returns to it, also on a local file | `BEGIN`, `ROLLBACK`, `DELETE` |
| libSQL: a script with `PRAGMA busy_timeout = 5` | None. Its parser takes a script with an unsupported statement for a read. The next sync is `GET /sync/G/1/129` | A sync without the script |
| libSQL: a local write and `PRAGMA wal_checkpoint(TRUNCATE)` | None, and the WAL then has no frame to compare | The same |
| libSQL: a write after a local `VACUUM` | The write, and a pull whose first frame conflicts. The write's requests name no position, and precede the pull | A write whose pull loses its response |
| npm `libsql` 0.5.29: `transaction()` whose pull after `BEGIN` loses its response, then a write | `batch ["BEGIN;"]`, a pull, then the write with that baton. `BEGIN` is outside the client's `try`, so nothing rolls back | A transaction with that write |
| The same, if the pull after `COMMIT` fails | `batch ["COMMIT;"]`, `get_autocommit`, `close`, and the pull. The client's parser then refuses its own `ROLLBACK` with `InvalidParserState("Init")`, which replaces the pull's error | `BEGIN`, the write and `COMMIT` as three calls, which report the pull's error |
| `@libsql/client`: `migrate()` whose last pragma fails, then any call | `describe "PRAGMA foreign_keys=on"`, and none for the call, which waits for the connection that `migrate()` has kept | The same pragma through `execute` |
| libSQL 0.9.10 to 0.9.15: a sync after one that failed between its two requests | `GET /sync/G/N` at the odd count after the trailer | The second request of any pull |

For the script, an uncommitted frame in answer to each idle poll would make the next sync fail instead of the next one with changes. The write would be lost as before, and each poll would take two requests and the file's write lock.

A refused pull after `COMMIT` could report no changes instead. The transaction would then succeed, but the replica would read the state before it.
A node could also abort a transaction whose `BEGIN` no pull follows. But pulls name no stream, a replica without `readYourWrites` sends none, and one whose response is lost has arrived.

For the old versions, an open pull could expire. But a retry can come within milliseconds, and the second request of a large pull after many seconds.
