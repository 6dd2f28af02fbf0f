# Go's own BEGIN over HTTP

**Found by** an independent model tester of the clients, with the real client. 0.3.0 has both bugs.

## The rest of a failed script's transaction autocommitted

**How it showed.** On a `sql.Conn`, `BEGIN IMMEDIATE; INSERT debit; <a failure>` was rolled back, and the next call, `INSERT credit`, autocommitted.

**Cause.** The client's [hidden `ROLLBACK`](hidden-rollback-in-scripts.md) was skipped only in the transaction of an earlier request.

**Fix.** A failed step also aborts a transaction that its script has begun, unless a remaining step would have ended it. The entry node now also marks a batch without a baton. Both nodes must be upgraded.

**Test.** `failed_script_aborts_the_transaction_that_it_would_leave_open` failed before.

**Cost.** After such a failure on a `sql.Conn`, the program must send `ROLLBACK`, as with a local file.

## The pool discards a BEGIN (open)

After `db.Exec("BEGIN")`, a `DELETE` autocommits, and `ROLLBACK` finds no transaction. The driver closes its stream whenever the pool reuses the connection.
No fix is possible in the server: `db.Begin()` sends the same `BEGIN`, and the next call has no baton. `transaction_of_separate_calls_on_a_pool_rolls_back` replays that, and is expected to fail.
