# Foreign keys to `_rowid` and `_docsize`

**Found by** an independent model tester of the corrections of SQLite. 0.3.0 has both bugs.

**An `INSERT` deleted children.** With `ON DELETE CASCADE` to an R-Tree's `_rowid` table, growing the tree from 40 to 60 rows deleted all 40 children. A split of a node moves entries with `REPLACE`.
R-Tree now always uses the upsert that it has for auxiliary columns. FTS5 writes `_docsize` only for the row that changes. `split_of_an_rtree_node_deletes_no_children` failed before.

**A refused `DELETE` corrupted the index**, also in 0.4.0. Inside a transaction, the key failed after the module had changed its index, and a write of one row has no statement journal.
[Running no keys there](foreign-key-to-shadow-table.md) ended cascades that work in 0.3.0, and was undone. Such a write now has a journal if a key or a trigger is on the shadow table, or the stream has a temporary trigger.
That costs a flush of pending terms for each statement. `delete_that_a_key_to_a_shadow_table_refuses_has_no_effect` and `write_that_a_shadow_table_refuses_has_no_effect` failed before.
