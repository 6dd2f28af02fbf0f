# A failed statement removed earlier rows from an FTS4 index

**Found by** an independent model tester of the engine. Only 0.4.1 has it.

**How it showed.** On a stream with any temporary trigger, or with a foreign key to `_content` or `_docsize`, a transaction inserted a row into an FTS3 or FTS4 table. An unrelated statement failed on a constraint.
After `COMMIT` the row existed, `MATCH` missed it, and `integrity_check` reported a malformed index.

**Cause.** [The statement journal for such writes](keys-to-exempt-shadow-tables.md) also applied to the nested statement with which FTS4 flushes before a savepoint. That opened the outer statement's savepoint before the flush, so its rollback undid the flush.

**Fix.** A statement that is compiled while another runs gets no such journal. The outer one has its own. A damaged index needs `INSERT INTO t(t) VALUES ('rebuild')`.

**Test.** `failed_statement_keeps_the_pending_terms_of_earlier_ones` failed before.

**Cost.** None is known.

## A twin without an error

The same tester found that, with a key to `_docsize`, an insert after a schema change in one script was not indexed. SQLite rolls back the module's outdated statement before it compiles it again.
For FTS4 the fix above suffices. FTS5 skips the savepoint of its own statement, but remembered an earlier one with the same index, and so discarded its pending terms. It now forgets that one.
`insert_after_a_schema_change_is_indexed_beside_a_key_to_a_shadow_table` failed before.
