# `db migrate` left wrong references, with exit code 0

**Found by** an independent model tester of the operator's tools. 0.3.0 and 0.4.0 have all three.

| How it showed | Cause | Fix |
|---|---|---|
| After an ignored first `INSERT`, `last_insert_rowid()` was the file's version | The command records the version first, on the same stream | A file that calls the function starts with 0 |
| A rebuild lost a parent row, and a later rename hid the orphan | The check used the name at the time of the `DROP TABLE` | It follows renames |
| With `foreign_keys` and `legacy_alter_table` on, a rename left the children without a parent table | `ON` only restores the default, under which such a rename keeps the references | The file fails if a key names the old table, and none has taken that name |

**Test.** Eight cases in `migration_formats.rs`, which failed before.

An independent model tester of this fix found that its first version checked rows, which missed an empty child and failed on an unrelated mismatched key. It also missed a rename after `OFF`.
If a new table takes the old name, it owns the children, unlike in SQLite. That is a rebuild, which the manual promises to keep.
A third tester found that such a rebuild could omit a referenced row, and that a view passed for the new table. Both now fail.

A fourth found that the omitted row went unnoticed unless the same file dropped the renamed table under its first new name. That condition is gone: every such rename checks the old name's children.
The check reads only those children, so an unrelated mismatched key no longer fails it, nor a `DROP TABLE`. Three more cases cover this.
A fifth found that a later rename of the new table hid the orphan, so the check follows it. A rename that precedes `foreign_keys = ON` is not checked, and leaves the same orphan in SQLite.
