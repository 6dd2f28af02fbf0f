# Full-text tables overwrote `last_insert_rowid()` and `changes()`

**Found by** a developer, from a lead of an independent model tester of the clients. SQLite 3.55.0 and every release have it.

**How it showed.** The tester's random statements differed from stock SQLite after inserts into FTS4. Those differences were [an earlier correction](flush-resets-last-insert-rowid.md), so stock SQLite was the wrong reference.
With ordinary tables in place of the reference's full-text tables, 112 programs differed in 29,189 statements. A `DELETE` from FTS4 set `last_insert_rowid()` to 0, and `changes()` was 1 after a `COMMIT` with pending terms.

**Cause.** A module writes its shadow tables with statements of its own, which set both counters. Only the savepoint methods restored them.

**Fix.** They are also restored after a module's update, sync, scan, rename and construction. Of 26,655 statements, no counter then differed.

**Test.** `statements_of_a_module_change_no_counter` failed before.

**Cost.** Two loads and two stores for each call. `total_changes()` still includes the shadow tables, as in SQLite.
