# Foreign keys to `_rowid` and `_docsize`

**Found by** an independent model tester of the corrections of SQLite. 0.3.0 has both bugs.

**An `INSERT` deleted children.** With `ON DELETE CASCADE` to an R-Tree's `_rowid` table, growing the tree from 40 to 60 rows deleted all 40 children. A split of a node moves entries with `REPLACE`.
R-Tree now always uses the upsert that it has for auxiliary columns. FTS5 writes `_docsize` only for the row that changes. `split_of_an_rtree_node_deletes_no_children` failed before.

**A refused `DELETE` corrupts the index (open).** Inside a transaction, the key fails after the module has changed its index, and nothing undoes that. [Running no keys there](foreign-key-to-shadow-table.md)
prevented it, but ended cascades that work in 0.3.0, and was undone. `delete_that_a_key_to_a_shadow_table_refuses_has_no_effect` is expected to fail.
