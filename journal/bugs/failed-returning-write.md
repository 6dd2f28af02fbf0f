# A failed write with RETURNING was committed

**Found by** an independent model tester of the engine. It is SQLite's defect, and 0.3.0 and 0.4.1 have it.

**How it showed.** Inside a transaction, an `UPDATE ... RETURNING` ran out of memory at its second row. It failed with `SQLITE_NOMEM`, and `COMMIT` stored its changes.

**Cause.** SQLite releases the statement journal at the first returned row. After a later error it still chooses to roll back only the statement, which then undoes nothing.

**Fix.** A write that fails after its first row aborts its transaction, as one whose response is too large already did.

**Test.** `write_without_memory_for_a_later_returned_row_commits_nothing` failed before.

**Cost.** The transaction's earlier statements are rolled back too.
