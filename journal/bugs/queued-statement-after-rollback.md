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
| A queued `INSERT`, over HTTP, if the conflict is not the first statement | Autocommits | Fails | Autocommits |
| A queued `INSERT` behind the first statement, or over WebSocket | Autocommits | Fails | Autocommits |
| A later `rollback()` | Fails: no transaction | Succeeds | Fails: no transaction |

So the promise was weaker, although on a `file:` URL the client refuses all these statements itself. 0.4.0 had weakened it for
[a cursor of one step](failed-commit-before-close.md#a-rollback-that-a-cursor-hid). Both now return to autocommit mode.

A second fix kept the abort only until the end of its pipeline. That was still weaker: a program that sends such batches itself could not continue in the same pipeline.

**Result.** Both fixes are removed, and the promise holds as in 0.3.0. `conflict_clause_in_a_batch_returns_to_autocommit_mode_at_once` failed with the second fix.

## Open

A queued statement autocommits. Behind a first statement, the recorded HTTP requests of a queued `INSERT` equal those of a program that catches the error and continues. The server cannot refuse one and run the other.
A WebSocket sends each statement as its own message. The serverless client, and a transaction that starts with `executeMultiple`, autocommit their queues too.
`serverless.test.ts` and `libsql-client.test.ts` have the expected failures, the latter for a conflict in the first, second and third statement, over HTTP and WebSocket.
