# A rejected transaction of `@libsql/client` kept a write

**Found by** an independent model tester of the clients. 0.3.0 and 0.4.0 have it.

**How it showed.** In Drizzle's `transaction(tx => Promise.all([debit, credit]))`, the debit hit `RAISE(ROLLBACK)`. The credit was already queued, and autocommitted.

**Cause.** A conflict clause returns the stream to autocommit mode, which a client of Hrana 2 cannot see.

## The first fix weakened a promise

It aborted a transaction that began as those of this client do, until `ROLLBACK`. The manual of 0.3.0 promises the return to autocommit mode without an exception.
A model that had not written the fix compared the real client on three builds, over HTTP and WebSocket:

| After `INSERT OR ROLLBACK` fails in `transaction()` | 0.3.0 | First fix | Now |
|---|---|---|---|
| The program catches the error, and sends `SELECT`, `BEGIN` or `INSERT` | Runs | Fails | Runs |
| `get_autocommit`, after the same batch without the client | True | False | True |
| A queued `INSERT`, over HTTP, if the conflict is not the first statement | Autocommits | Fails | Fails |
| A queued `INSERT` behind the first statement, or over WebSocket | Autocommits | Fails | Autocommits |
| A later `rollback()` | Fails: no transaction | Succeeds | Fails: no transaction |

So the promise was weaker, although on a `file:` URL the client refuses all these statements itself. 0.4.0 had weakened it for
[a cursor of one step](failed-commit-before-close.md#a-rollback-that-a-cursor-hid). Both now return to autocommit mode.

**Fix.** The abort lasts only until the end of its pipeline, whose statements were sent before anyone could see the error.

**Tests.** `conflict_clause_fails_the_queued_batches_and_returns_to_autocommit_mode` failed with the first fix. `libsql-client.test.ts` has both halves with the real client.

**Cost.** A program that sends such batches itself cannot continue after a conflict clause in the same pipeline, unless that has a `get_autocommit`.

## Open

Behind a first statement, the recorded HTTP requests of a queued `INSERT` equal those of a program that catches the error and continues. The server cannot refuse one and run the other.
A WebSocket sends each statement as its own message. The serverless client, and a transaction that starts with `executeMultiple`, autocommit their queues too.
`libsql-client.test.ts` and `serverless.test.ts` have the expected failures.
