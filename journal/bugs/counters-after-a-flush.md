# Another stream's schema change overwrote `last_insert_rowid()`

**Found by** an independent model tester of the engine. No release had it.

**How it showed.** A transaction inserted into a temporary FTS4 table, and another stream changed the schema. `last_insert_rowid()` and `changes()` then were 0 and 1 instead of 42 and 2.

**Cause.** The [savepoint before the schema is discarded](pending-rows-of-temporary-tables.md) makes FTS4 run an `INSERT` of its own.

**Fix.** `flush_virtual_tables` restores both counters and `total_changes()`, also after an error. It costs nothing.

**Test.** `schema_change_of_another_stream_changes_no_counter` failed before.
