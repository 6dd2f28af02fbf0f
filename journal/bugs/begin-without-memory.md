# Statements ran behind a BEGIN that got no memory

**Found by** an independent model tester of the clients. 0.3.0 has it too.

**How it showed.** Beside another tenant's large transaction, the first statement of a throttled database failed with `SQLITE_NOMEM`, and the next one succeeded. A pipelined `BEGIN`, `DELETE`,
`ROLLBACK` autocommitted, and `migrate()` ran with foreign keys on and deleted child rows.

**Cause.** The idle connection did not fit in the account. That failed one statement, and the next one opened a smaller connection.

**Fix.** Outside a transaction, a lack of memory in a `BEGIN`, a `SAVEPOINT` or a pragma that does not write refuses the whole request with `OUT_OF_MEMORY`, whichever allocation failed.

**Test.** `statements_do_not_run_behind_a_begin_or_pragma_without_memory`.

**Cost.** A pragma that only reads, such as `integrity_check`, also got that refusal, [at first](reading-pragma-without-memory.md).

**Review of the rewritten test**, by a developer who did not [rewrite it](memory-of-refused-streams.md). Without the fix it still fails, but only at its assertion of the refusal.
Its `INSERT` now lacks memory for the schema too, so its assertion that no row was written could no longer fail. In that respect it was weaker than before.
`small_statement_does_not_run_behind_a_savepoint_without_memory` restores that check: without the fix, its `INSERT` autocommits.
