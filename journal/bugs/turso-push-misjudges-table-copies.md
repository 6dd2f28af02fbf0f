# The check of a Turso push's table rebuild compared no tables

- **Found by** an independent model tester of the fixes of replicas.
- **How it showed.** If a batch ended after `CREATE TABLE AS`, the next one dropped the original, and all rows were gone. A new table without a key made the `DROP` of any unrelated table fail.
- **Cause.** The check knew only the names of the tables that one request had created.
- **Fix.** It compares the columns and rows of the database's tables ([design](../turso-push.md)).
- **Test.** `push_may_drop_a_table_of_which_no_other_is_a_copy` and `push_may_not_drop_a_table_whose_copy_an_earlier_batch_has_created`.
- **Cost.** A replica cannot drop a table with rows beside a newer, empty table with its columns and no constraint.
