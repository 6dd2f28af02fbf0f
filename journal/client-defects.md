# Defects of clients: what a server can correct

The manual listed eight rows as uncorrectable, mostly from reading. A defect now counts as such only if its captured requests equal those of a correct program, or if no response changes the client's behaviour.
A recording proxy ran each program beside a correct one. The table omits batons, fields that are null, and the `describe` before each statement.

## Corrected

[Knex's failed `COMMIT`](bugs/failed-commit-left-its-transaction-open.md), [the serverless clients' failed script](bugs/failed-script-left-its-transaction-open.md) and
[`django-libsql-backend` over WebSocket](bugs/django-libsql-over-websocket.md) lost writes, and now give errors. [Python's script after a failed commit](bugs/script-after-failed-commit.md) runs.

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

These were not captured again:

| Defect | Why it remains |
|---|---|
| `sqlalchemy-libsql`: the next session fails after a failed commit | Its statements follow the `COMMIT` without `BEGIN` or `ROLLBACK`, as those of a program that [continues its transaction](bugs/script-after-failed-commit.md#open) |
| Rust: `transaction()` loses pragmas | It opens a new stream at the original URL, as a new connection does |
| `django-libsql-backend`: `create()` returns a string | It keeps `last_insert_rowid` unconverted. Hrana requires a string, and its sender is any program of Python's standard library |
| Payload's table rebuild without `transactionOptions` | Each statement is a new stream of `@libsql/client`, which ignores `base_url`. Accepting the pragma would move the failure to `DROP TABLE`, or commit orphans for every client |
| The serverless client reads 10 MB in a second | It is the client's time for one line, which the protocol cannot split. It has no test, since none may depend on speed |
