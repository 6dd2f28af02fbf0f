# `ALTER COLUMN` refused a column named `end`

**Found by** an independent model tester of the engine. No release had it.

**How it showed.** A table had the usual FTS5 trigger on another column. The conversion of `"end"` failed without effect, as if the full-text table had indexed it.

**Cause.** The guard took any token of a trigger for a column name, and every trigger ends in `END`. Other keywords and the `*` of a product had the same effect.

**Fix.** A trigger that names its table only after `ON` can read it only through `new.` and `old.`, so only a name after a dot counts there.
A list of keywords would be wrong: `SELECT end FROM t` is valid.

**Test.** `alter_column_distinguishes_columns_from_the_keywords_of_a_trigger` failed before.

**Cost.** None. For a trigger that names its table again, any token still counts, so the guard can refuse too much there.
