# A dump was restored without a row

**Found by** an independent model tester of the operator's tools. 0.3.0 refused such a dump, so the loss was new in 0.4.0.

**How it showed.** A virtual column failed on an old row, and a second one read it under a guard, with `NOT NULL ON CONFLICT IGNORE`. The import restored 1 of 2 rows, without an error.

**Cause.** The [provisional definition](unrestorable-exports.md) makes the first column NULL, and kept the constraint of the second.

**Fix.** Columns that read a replaced one are replaced too. A first version only removed their `NOT NULL`, and a second tester's expression failed on the NULL itself. A third found columns that cannot be replaced, so those still lose their `NOT NULL`. `dump_restores_failing_expressions_beside_types_and_collations` failed before.
