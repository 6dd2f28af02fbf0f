# After a refusal, the serverless client lost its pragmas

**Found by** an independent model tester of the clients.

**How it showed.** A connection had `PRAGMA foreign_keys = OFF`. After one 429, its next `DELETE` cascaded to the child rows.

**Cause.** The client drops its baton after any HTTP error, and the baton carries the pragmas. Only a request inside a transaction got its error with status 200.

**Fix.** A request of this client also gets status 200 and a baton if its stream differs from a new one. The client is recognized by the start of its bodies and
the check of autocommit that ends them, so other programs keep the HTTP status on which they retry. A refusal with status 200 is delayed under overload like a 429.

**Twins.** A temporary table was lost too, so that a `DELETE` reached the table of the same name in `main`. `last_insert_rowid()` became 0. A refused `COMMIT`
lost the pragmas as well. All three are fixed.

**Not fixable.** After a network error or a proxy's error, the next request is the first of a new connection, byte for byte. The test
"expected failure: a proxy's error keeps pragmas" shows that.

**Tests.** In `serverless.test.ts`, "... keeps pragmas, temporary tables and the last rowid" for five refusals, and "a refused COMMIT keeps pragmas and reports its own error". All failed before.

**Cost.** A proxy's log shows status 200 for these refusals.
