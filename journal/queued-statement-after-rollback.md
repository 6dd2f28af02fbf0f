# A rejected transaction of `@libsql/client` kept a write

**Found by** an independent model tester of the clients. 0.3.0 and 0.4.0 have it.

**How it showed.** In Drizzle's `transaction(tx => Promise.all([debit, credit]))`, the debit hit `RAISE(ROLLBACK)`. The credit was already queued, and autocommitted.

**Cause.** A conflict clause returned the stream to autocommit mode, which a client of Hrana 2 cannot see.

**Fix.** The client sends `BEGIN` and its first statement as one batch that stops at an error. A conflict clause aborts a transaction that began so, as it does in
[a cursor of one step](failed-commit-before-close.md#a-rollback-that-a-cursor-hid). A first version went by the form of the failing batch. The comparison with plain SQLite showed that this
also changed the results of programs that send batches of one step themselves.

**Test.** "a statement that is queued behind a conflict clause does not autocommit" in `libsql-client.test.ts`, which failed before over both protocols.

**Twins.** A transaction that starts with `executeMultiple` has a plain `BEGIN`, and keeps SQLite's behaviour:
 "expected failure: a statement that is queued behind a script's conflict clause does not autocommit".
An independent model tester of this fix found the same with `Promise.all` in the serverless client, which sees the rollback but sends its queue regardless. A program that catches the error and
continues, as the manual promises, sends the same requests. `serverless.test.ts` has that expected failure.

**Cost.** A program that sends such batches itself, and continues after a conflict clause, must send `ROLLBACK` first.
