# A flush of FTS4 reset last_insert_rowid()

**Found by** an independent model tester of the fixes after 0.4.0.

**How it showed.** In a transaction with pending FTS4 terms, `INSERT ... SELECT last_insert_rowid()` stored 0. After 0.4.0, so did an insert of one row into a table with
[a key to its shadow table](keys-to-exempt-shadow-tables.md).

**Cause.** A statement's savepoint makes the module flush with an `INSERT` of its own, which sets the connection's rowid.

**Fix.** The rowid and the count of changes are restored after the savepoint methods of every module.

**Test.** `flush_of_a_full_text_table_keeps_the_last_insert_rowid`.
