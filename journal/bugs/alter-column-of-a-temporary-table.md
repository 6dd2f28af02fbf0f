# ALTER COLUMN of a temporary table converted the main one

**Found by** an independent model tester of the engine, in 0.4.0.

**How it showed.** A trial on a temporary copy turned `'00501'` into 501 in the main table of the same name.

**Cause.** Only an explicit `temp.` was refused, and every other name got the prefix `main.`.

**Fix.** A name that a temporary table or view hides is refused too.

**Test.** `alter_column_of_a_temporary_table_converts_no_main_table` failed before.
