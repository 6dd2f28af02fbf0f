# A dump changed the values of stored generated columns

Found by an independent model tester of the operator's tools.

**How it showed.** A file of SQLite 3.40 had `total AS (round(price, 2)) STORED`. After a dump and its import, 2.68 was 2.67. Rows that were written under
`case_sensitive_like`, and casts in a UTF-16 database, changed too. Both commands exited with 0.

**Cause.** `INSERT` computes such a column again.

**Fix.** The dump compares each stored value with its expression. If one differs, or can depend on the encoding of a UTF-16 database, the table takes the path of
[unrestorable-exports.md](unrestorable-exports.md), which inserts the values. Other tables keep their plain form, which every tool restores.

**Test.** `dump_keeps_stored_values_that_their_expressions_no_longer_yield`, which failed before.

**Cost.** One more scan of a table for each such column.

**Twins, found by a second tester.** The comparison applied a `REAL` operand's affinity to the stored text, and arithmetic on a blob depends on the encoding too. The test has both.
