# Defects of clients: what a server can correct

The manual listed eight rows as uncorrectable, mostly from reading. A defect now counts as such only if its captured requests equal those of a correct program, or if no response changes the client's behaviour.
A recording proxy ran each program beside a correct one. The table omits batons, fields that are null, and the `describe` before each statement.

## Corrected

[Knex's failed `COMMIT`](bugs/failed-commit-left-its-transaction-open.md), [the serverless clients' failed script](bugs/failed-script-left-its-transaction-open.md) and
[`django-libsql-backend` over WebSocket](bugs/django-libsql-over-websocket.md) lost writes, and now give errors, as does [its `executemany`](bugs/django-executemany-skipped-a-row.md). [Python's script after a failed commit](bugs/script-after-failed-commit.md) runs.

## Remaining

Each has an expected failure in `tests/clients`: in `test_client_defects.py`, `client-defects.test.ts` or Rust's `libsql.rs`. Go's are replays, in `client_port/go_pool.rs`.

| Defect | Captured requests | Why no response helps |
|---|---|---|
| Python: `rollback()` keeps a first `REPLACE` | `batch ["REPLACE INTO t VALUES (1);"]`, `get_autocommit`, `close`, and nothing for the rollback | Equal to those with `isolation_level=None` |
| Python: `executescript` hides errors, also in an aborted transaction | `batch ["DELETE FROM missing;"]`, `get_autocommit`, `close` | Equal to those of `Cursor.executescript`, which raises. [Seven kinds of response](session-url.md#cost) were hidden. Running a part of an aborted transaction would be worse, and its `commit()` fails |
| Python: 2^31 is a float | A cursor with `{"type":"float","value":2147483648.0}` | Equal to that for `2.0**31` |
| Python: stale `lastrowid` | A cursor with `INSERT ... RETURNING x;` | The response has `"last_insert_rowid":"1"`, which the client does not read. Described without columns, it would lose the rows |
| npm: `run({ v })` | `"args":[],"named_args":[]` | Equal to that of `run()`. The value is never sent |
| Rust and npm: a statement prepared before `BEGIN`; a first `SAVEPOINT` | The statement, `get_autocommit`, `close` | These differ from a correct program's, and fail. A proxy that removed `close` and returned a baton did not help: the client sent its next request with `"baton":null`. Only a stream id in `base_url` would, which proxies log |
| Serverless: `transactionAsync()` loses pragmas | At the first URL and with a null baton, `sequence "BEGIN "`, `get_autocommit` | Equal to those of a second connection, which must not get the first one's pragmas |
| Go: the pool loses pragmas after a proxy's 502 | At the first URL and without a baton, the next statement | The same. No node sees the failed request |
| Go: the pool fails after a transaction of which only `BEGIN` has arrived | `execute "BEGIN"`. Then at the session URL, `close` with its baton, and each statement without one | Equal to those of `db.Exec("BEGIN")`, [whose statements must not autocommit](bugs/go-pool-stayed-aborted.md#open) |
| Go: on a `db.Conn()`, writes after a `COMMIT` that never arrived are lost | `execute "BEGIN"`, then each `INSERT` with the baton. Nothing for `tx.Rollback()` | Equal to those of a transaction with both writes, whose second one must succeed |
| Python: a script that leaves a `SAVEPOINT` open loses its writes | `batch ["SAVEPOINT a;", "INSERT ...;"]`, `get_autocommit`, `close`, and nothing for `commit()` | Equal to those of `Cursor.executescript`, which raises the error of `close`. See below |
| `sqlalchemy-libsql`: the next session fails after a failed commit | `batch ["COMMIT;"]`, `get_autocommit`, `close`. Then with the returned baton, `batch ["INSERT ...;"]`, `get_autocommit` | Equal to those of a `libsql` program that [continues its transaction](bugs/script-after-failed-commit.md#open), and must not commit only its rest |
| Knex 3.3.0: the same, until the connection's next transaction. Its test is a replay | `execute "COMMIT;"`, then with the baton `execute "insert into ..."` | Equal to those of a program that repairs the violation after its own `COMMIT`, and commits again |
| Rust: `transaction()` loses pragmas | At the first URL and with a null baton, `batch ["BEGIN DEFERRED"]`, `get_autocommit` | Equal to those of another connection's transaction |
| `django-libsql-backend`: `create()` returns a string | `/v1/execute` with `INSERT INTO "auth_group" ("name") VALUES (?)` | It keeps the response's `"last_insert_rowid":"1"` unconverted. Hrana requires that string, and any program of Python's standard library sends these bytes |
| Payload's table rebuild without `transactionOptions`. These are its calls of `@libsql/client`, run without Payload | `execute "PRAGMA foreign_keys=OFF"`, `close`. Then at the first URL and without a baton, each statement and `close` | Equal to those of a second client, which must not get that pragma. Accepting it would move the failure to `DROP TABLE` |
| The serverless client reads 10 MB in a second | A cursor with the query, as for a small value | A row is one line, and the client searches its whole buffer for the end after each chunk. The test counts the searched characters |

For the open `SAVEPOINT`, two other responses were considered from the client's source, and not built. Each moves the silent loss to another program:

| Response | Result |
|---|---|
| `get_autocommit` is false, and the session URL marks the transaction as lost | `commit()` fails, as it should. But a program that sends its `RELEASE` in a script stays in that transaction, and all its later scripts silently run nothing |
| `close` fails, and the transaction stays open | A later `RELEASE` commits. But the client still assumes autocommit mode, so `commit()` sends nothing, and later scripts join the transaction |
