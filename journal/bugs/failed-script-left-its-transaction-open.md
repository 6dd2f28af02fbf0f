# Later writes joined the transaction of a failed script

- **Found by** a model audit of the manual.
- **How it showed.** A serverless client's script failed between `BEGIN` and `COMMIT`. The connection's later writes succeeded and never committed.
- **Cause.** The transaction stayed open, as after `sqlite3_exec`, but the application does not learn where a script has stopped.
- **Fix.** A failed `sequence` aborts a transaction that it has begun, or whose `COMMIT` it skips. The `ROLLBACK` that the manual advised still succeeds.
- **Test.** `failed_sequence_aborts_a_transaction_that_it_has_begun_or_would_have_committed`, and a test with each serverless client.
- **Cost.** Such a transaction can no longer be continued.

A tester of the fix found a twin: the skipped `RELEASE` of the savepoint that has begun the transaction. It now counts as a `COMMIT`. The same test failed before with that case.
