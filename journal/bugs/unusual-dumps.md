# Three unusual dumps could not be imported

**Found by** an independent model tester of the operator's tools. 0.3.0 and 0.4.0 have them. The import reports its error, and a file export works.

**Fixed.** A virtual column with `REFERENCES stored` passed for a stored one, so it kept an expression that read a replaced column. The keyword now counts only after the expression.
`dump_restores_a_dependent_column_that_references_a_table_named_stored` failed before.

**Open.** In a UTF-16 database, a virtual column or an FTS5 table can read a blob as text. A dump is restored in UTF-8, where those bytes are another text.
`dump_restores_a_utf16_database_that_reads_a_blob_as_text` is expected to fail. Two fixes were rejected, since each turns the error into wrong data:

- With `PRAGMA encoding`, the dump's hexadecimal texts would have to be UTF-16. An existing database ignores that pragma, and would store them garbled.
- A rebuilt index would lack the words.
