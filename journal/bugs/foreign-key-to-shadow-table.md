# A foreign key to a shadow table ended the node

**Found by** an independent model tester of the engine. 0.3.0 has it too.

**How it showed.** With a foreign key to the `_idx` table of an FTS5 table, a write after savepoints ended the node with SIGSEGV.

**Cause.** The key gives FTS5's own statements a statement journal. That calls the module's savepoint methods, which start a second flush inside the first and free its data.

**Fix.** No foreign key or trigger runs when a module writes its index. A flag against a nested flush would cover one module and one callback, but an action or a trigger can run any SQL there.
Defensive mode refuses a trigger on a shadow table, but not one that is older than the virtual table or imported.

The `_content`, `_docsize` and `_rowid` tables are exempt, because they are the only way to refer to the rows of a virtual table, and no flush writes them.

**Tests.** `foreign_key_to_a_shadow_table_does_not_reenter_the_module` and `trigger_on_a_shadow_table_does_not_run` failed before. `foreign_key_to_a_content_table_cascades` covers the exemption.

**Cost.** A key to any other shadow table is checked only when the child is written.
