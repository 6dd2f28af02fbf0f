# Statements autocommitted after a timeout had skipped their BEGIN

**Found by** an independent model tester, as a lead from the code.

**Cause.** A `BEGIN` that times out leaves an aborted transaction, because its client may have sent the next statements already. But in `PRAGMA ...; BEGIN`, or in a batch with conditions,
the timeout can hit the earlier statement, and the `BEGIN` is only skipped.

**Fix.** If a timeout, a cancellation or `SQLITE_BUSY` skips statements that would have left a transaction open, that transaction is aborted too. A script that also has its `COMMIT` leaves the stream as it was.

**Test.** `timeout_before_a_begin_leaves_an_aborted_transaction`.
