# A temporary full-text table lost the rows of its open transaction

An independent model tester of the clients reported that `PRAGMA quick_check` hid such rows. Its script was lost, and a sweep of
statements found this trigger.

## How it showed

A transaction had written only a temporary FTS table, and another stream changed the schema. `PRAGMA quick_check` then called the
index malformed, and `MATCH` missed the rows. With FTS5, a further insert made the `COMMIT` fail.

## Cause

Such a transaction has no snapshot yet, so the connection read the new schema, and SQLite connected the table again. The pending
rows stayed in the memory of its previous instance.

## Fix

A savepoint makes virtual tables write their pending rows before the schema is discarded. `ALTER COLUMN`, the other caller, already had one.

## Test

`schema_change_of_another_stream_hides_no_pending_row_of_a_temporary_table`.

## `query_only`

An independent model tester of the upgrade set `PRAGMA query_only = ON` while such rows were pending. In 0.4.0 they could not be written, so the statement after the schema change failed.
The pragma is now suspended for that savepoint. `query_only_stream_with_pending_temporary_rows_reads_after_a_schema_change` failed before.
