# ALTER COLUMN beside a temporary trigger corrupted an FTS4 index

**Found by** an independent model tester of the engine.

**How it showed.** A temporary trigger copied each updated row to an FTS4 table. After `ALTER COLUMN` and an `UPDATE` in one transaction, `integrity_check` reported a malformed index.

**Cause.** The alteration fires that trigger, and then resets the schema. The table's old instance kept its pending terms, and wrote them beside those of the new one, out of order.

**Fix.** The alteration flushes the virtual tables before the reset, as the [other reset in a transaction](pending-rows-of-temporary-tables.md) does.

**Test.** `alter_column_keeps_the_full_text_writes_of_a_temporary_trigger_in_order` failed before.

**Cost.** One more savepoint.
