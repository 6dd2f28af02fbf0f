# A lost transaction reported SQL_NOT_FOUND

**Found by** an independent model tester of the clients. 0.3.0 and 0.4.0 have it.

**How it showed.** After a drain, a repeated statement in a transaction of `@libsql/client` got `SQL_NOT_FOUND`, so a loop that retries on `STREAM_EXPIRED` did not.

**Cause.** The client stores its texts, and the engine looked one up before it checked for an aborted transaction.

**Fix.** In an aborted transaction, a missing text reports that transaction's error.

**Test.** `stored_statement_of_a_lost_transaction_reports_its_abort` failed before.
