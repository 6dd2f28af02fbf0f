# Closed cursors kept their threads, and hung a node

**Found by** an independent model tester of the guards between tenants.

**How it showed.** One read-only token opened cursors that returned 1.1 MB and then only computed, and disconnected at the first bytes. After 13 s they held all
1,024 SQL threads. No other database of the node got a response, while `/health` said 200.

**Cause.** A job lost its interruption at its first chunk. Closing the cursor removed it from the table, whose limits were the only bound on such threads, and set a flag
that the job read at its next chunk.

**Fix.** A cursor has the interruption of its job. Closing cancels that, which also ends a page wait or a slow function. An entry stays in the table until its job has ended.
The same holds for a cursor that is evicted or idle, or whose transaction is aborted.

An interrupted job loses its stream, and closing a cursor must keep its transaction. So such a statement runs to its next chunk or its timeout, as any abandoned request with
state does, but it now counts toward its database's 16 cursors.

**Tests.** `closed_or_aborted_cursor_stops_a_statement_that_returns_no_further_row` and `closed_cursor_of_a_transaction_counts_until_its_statement_ends`.

**Cost.** A cursor that is closed early drops its SQLite connection instead of pooling it.
