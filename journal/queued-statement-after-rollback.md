# A rejected transaction of `@libsql/client` kept a write

**Found by** an independent model tester of the clients. 0.3.0 and 0.4.0 have it.

**How it showed.** In Drizzle's `transaction(tx => Promise.all([debit, credit]))`, the debit hit `RAISE(ROLLBACK)`. The credit was already queued, and autocommitted.

**Cause.** A conflict clause returned the stream to autocommit mode, which a client of Hrana 2 cannot see.

**Fix.** The rule for [a cursor of one step](failed-commit-before-close.md#a-rollback-that-a-cursor-hid) now covers each batch that stops at its first error, in a pipeline without
`get_autocommit`: the transaction is aborted until `ROLLBACK`. A first version covered only pipelines of one batch, but over HTTP this client joins queued batches.

**Test.** "a statement that is queued behind a conflict clause does not autocommit" in `libsql-client.test.ts`, which failed before over both protocols.

**Twins.** `execute` and `sequence` requests keep SQLite's behaviour, on which programs that speak Hrana directly rely. So does `executeMultiple` in a transaction, which sends a
`sequence`: "expected failure: a statement that is queued behind a script's conflict clause does not autocommit".
An independent model tester of this fix found the same with `Promise.all` in the serverless client, which sees the rollback but sends its queue regardless. A program that catches the error and
continues, as the manual promises, sends the same requests. `serverless.test.ts` has that expected failure.

**Cost.** A program that sends such batches itself, and continues after a conflict clause, must send `ROLLBACK` first.
