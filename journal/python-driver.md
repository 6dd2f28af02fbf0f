# A Python driver of our own

## Problem

`django-libsql-backend` kept the rows of a rolled-back `atomic()`, and stored nothing in `loaddata`. Python's `libsql` rounded
64-bit integers and hid the errors of scripts. Captures showed that their requests already differed from what the application had
asked for, so no server could repair them.

## Decisions

**Only requests that can commit have a key.** In a prototype, a transaction of 10 inserts made 12 log uploads with a key on every
request, and 1 with a key on its `COMMIT`. So the driver classifies each statement by its tokens. `RELEASE` has a key only if a
`SAVEPOINT` or a script may have begun the transaction. Without the key, or with a new key for each attempt, the tests of lost
responses and of transfers fail.

**After a lost request the driver resets its stream with the baton prefix `~`.** The server then rolls back the stream, frees its write lock, and
continues with the baton's pragmas and counters. The alternative, a new stream and a replay of the pragmas, was not built: it leaves the
write lock held for 5 s, and `last_insert_rowid()` would silently read 0. That wait remains if a connection's very first request
begins a write transaction and loses its response, because there is no baton yet.

**The first statement begins the transaction, even a query.** With `sqlite3`'s rule, only a write does. That never gives `SQLITE_BUSY`, but a read
followed by a write can lose an update. We chose the error. `BEGIN` travels with the first statement, so it costs no round trip.
Programs written for `sqlite3` send `BEGIN`, `VACUUM` or `PRAGMA foreign_keys` after queries, so these end an implicit transaction that has only
read. At first the pragma did not, and was silently ignored.

**Django's `atomic()` is `IMMEDIATE`.** `get_or_create` and the admin read before they write, and Django does not retry.

**A failed `commit()` rolls back, in the same request.** SQLite leaves the transaction open, and SQLAlchemy's pool then gave it to the next session.

**An owner is verified before its first use.** Behind a tunnel or a port mapping, its URL can lead to another cluster with the same admin
token and database name. A thread gets a baton from the configured node and closes it on the owner, which succeeds only for the same database id.

**A cursor's remainder goes to a temporary file before the next statement.** That needs nothing of the server, and bounds the client's memory.
A response with `Content-Length` is read at once, since the server limits the time to read it, and only decoded on demand.

**A write survives a commit that leaves its reads unchanged.** See [python-repeated-reads.md](python-repeated-reads.md).

## The differential test

`test_differential.py` interleaves five connections of three isolation levels, with lost, late and replaced responses, and restores. Each has a real `sqlite3` connection to a private copy, which only a commit
publishes. So `sqlite3`'s own rules decide where a pragma applies, and no model of ours. All 4 seeds of CI fail with 0.5.0. Seeds 0-209 pass: 52,000 statements with equal outcomes, 6,915 faults, 991 writes
after another commit, 862 conflicts and 143 restores. `serialize` and `deserialize` crashed Python 3.11.7 with SQLite 3.40, so the copies use `backup`.

## The frameworks' own suites

They ran against `flotilla dev` with three nodes, and are not in the repository. For Django, these were 149 test applications: those
with models, and the migrations, schema, database functions and backends. Those that need other services were left out.

| Suite | Tests | Skipped | Failed |
|---|---|---|---|
| Django 6.1.4 | 12,907 | 549 | 12 |
| Django 5.2.20 | 12,098 | 905 | 8 |
| SQLAlchemy 2.1.11, dialect suite | 1,843 | 515 | 19, and 4 teardowns |
| SQLAlchemy 2.0.59, dialect suite | 1,570 | 509 | 19, and 4 teardowns |
| SQLAlchemy 2.1.11, backend tests of `sql`, `engine` and the SQLite dialect | 2,261 | 416 | 16 |
| SQLAlchemy 2.1.11, backend tests of `orm` | 2,303 | 116 | 20 |
| Alembic 1.21.0, batch, autogenerate and dialect tests | 684 | 117 | 6 |

| Failures | Cause |
|---|---|
| Django: 10 and 6 of `backends.sqlite` and `dbshell` | They test `sqlite3` itself: file names, `setlimit`, its version, or the wording of a message |
| Django: `test_regex_backreferencing` | A stated limit, with an error |
| Django: `test_concurrent_delete` | It needs two concurrent writers, and gets an error. The SQLite backend skips it |
| SQLAlchemy: 16 of each dialect suite and 11 others; Alembic's 6 | `ATTACH`, with an error |
| SQLAlchemy: 3 of each dialect suite with the teardowns, and 17 of `orm` | Foreign keys are enforced. Those of 2.1 pass with `PRAGMA foreign_keys = OFF` |
| SQLAlchemy: 3 of `orm/test_versioning.py` | They expect a session to see another's commit. It sees its snapshot, and its write fails |
| SQLAlchemy: 5 others | `native_datetime`; the wording of a message; three expected failures of unknown drivers that pass |

None revealed a bug of the server.

## Speed

`clients/python/benchmark.py URL` alternates the sides on one node of `flotilla dev`. These are the ranges of the medians of three
runs, with Python 3.11 and a debug build on a saturated 32-core AMD EPYC virtual machine (load average 90).

| Work | `flotilla_db` | Comparison |
|---|---|---|
| A query by primary key | 1.74-1.96 ms | 0.43-0.53 ms less with `http.client`, without parsing |
| 100,000 rows of four columns | 282-303 ms | 312-334 ms with `libsql` 0.1.11 |
