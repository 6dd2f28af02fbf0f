# A retry in the request of its ROLLBACK got SQLITE_BUSY

**Found by** an independent model tester of the engine. 0.3.0 and 0.4.0 have it.

**How it showed.** After `TRANSACTION_TIMEOUT`, the one request `ROLLBACK; BEGIN; SELECT; UPDATE; COMMIT` failed beside another writer.

**Cause.** No request of an aborted transaction waited for the write lock.

**Fix.** One whose first statement is the text `ROLLBACK` waits like any writer.

**Test.** `writer_queues_for_the_lock_behind_the_rollback_of_an_aborted_transaction` failed before.
