# A table reused an id after ALTER COLUMN added AUTOINCREMENT

**Found by** an independent model tester of the engine, in 0.4.0. After the deletion of the last row, the next one got its id.

**Cause.** The table had no row in `sqlite_sequence` until its next insert.

**Fix.** The alteration creates that row, or raises it to the largest id.

**Test.** `added_autoincrement_reuses_no_id` failed before.
