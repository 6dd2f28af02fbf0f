# After a rolled-back Go transaction, every query of the pool failed

**Found by** an independent model tester of the clients. 0.5.0 has it.

**How it showed.** The context of a transaction's first statement expired while it waited for the write lock. After `tx.Rollback()`, 100 of 100 queries failed with "end it with ROLLBACK", until the next `db.Begin()`.

**Cause.** Go's URL has the transaction flag from `BEGIN` until a statement arrives with the baton. Only a request that ran cleared it, and the `ROLLBACK` was rejected with `BATON_REUSED`.

**Fix.** Each response to a request with the baton clears it, from the engine or from the entry node.

**Test.** `pool_works_after_the_first_response_of_a_transaction_is_lost` and `pool_works_after_a_transaction_is_refused_from_its_first_statement`.

**Cost.** None.

## Open

If the node dies after `BEGIN`, neither the statement nor the `ROLLBACK` arrives. The later requests then equal those of `db.Exec("BEGIN")`, with a restart before its first statement. Nothing is lost, and the
documented rerun of the transaction ends the state. `pool_works_after_no_request_of_a_transaction_has_arrived` is expected to fail.

| Option | Why it was rejected |
|---|---|
| An HTTP error, so that the pool discards the connection | After `db.Exec("BEGIN")`, the second statement would autocommit |
| The same only after a change of the owner | The same, after a takeover |
| Let queries run | Those after `db.Exec("BEGIN")` would silently read different snapshots, and writes would still fail |
