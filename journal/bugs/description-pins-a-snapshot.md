# A transaction's first write got SQLITE_BUSY beside a virtual table

**Found by** an independent model tester of the clients. 0.3.0 and 0.4.0 have it.

**How it showed.** Two Python connections inserted into a table whose trigger writes an FTS5 or R-Tree table. The second waited for the lock, and then failed, although it had read nothing.

**Cause.** The client sends `BEGIN`, `describe` and the statement separately. A virtual table reads its shadow tables when it connects, which fixed the transaction's snapshot.

**Fix.** A `describe` ends the read transaction that it began.

**Test.** `description_takes_no_snapshot_for_its_transaction` failed before.
