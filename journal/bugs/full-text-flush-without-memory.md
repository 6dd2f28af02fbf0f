# FTS5 lost rows from its index after a later statement's SQLITE_NOMEM

**Found by** an independent model tester of the memory limits. 0.3.0 and 0.4.0 have it.

**How it showed.** In a transaction, one `INSERT` into an FTS5 table succeeded, a second failed with `SQLITE_NOMEM`, and `COMMIT` succeeded. In 5 of 80 databases, `MATCH` then missed the first statement's rows.

**Cause.** A statement's savepoint flushes the pending terms of earlier statements. If an allocation fails there, SQLite rolls back only the statement, and FTS5 discards those terms.

**Fix.** A transaction that has written to a virtual table is aborted if a statement fails after a refused allocation, whatever its error code.

**Twins.** The rule covers every module, and also `SQLITE_FULL` and timeouts, which can stop the same flush. No loss was reproduced for those.
A query opens no savepoint, so its timeout still aborts only if it has written a row.

**Test.** `full_text_flush_without_memory_aborts_its_transaction`.

**Cost.** Such a transaction is also aborted if the failed statement has damaged nothing.
