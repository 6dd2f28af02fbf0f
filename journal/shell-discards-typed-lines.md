# The shell discarded lines that were typed ahead

**Found by** an independent model tester of the commands. 0.3.0 has it.

**How it showed.** `DELETE FROM orders` and `WHERE id = 1` were typed while a statement ran. Both were echoed, but a `;` at the next prompt deleted all rows.
A paste into a terminal without bracketed paste did the same.

**Cause.** Each `readline` of rustyline read up to 1,024 bytes into a new buffer, and dropped what followed the first line.

**Fix.** Its feature `buffer-redux` keeps the buffer.

**Twin.** Lines that are typed ahead now run after an error, as in `sqlite3`. If that error had ended a transaction or failed its `BEGIN`, they would autocommit, as they already did on a dumb terminal.
So the shell then refuses statements until `ROLLBACK`. Discarding the pending input instead could cut a long paste in the middle of a statement.

**Tests.** `lines_that_are_typed_ahead_all_run` and `rest_of_a_lost_transaction_does_not_autocommit` failed before.

**Regressions.** An independent model tester of this fix found three, and that the editor dropped tabs, which it now inserts.
`interruption_discards_typed_lines_and_denies_no_commit` covers the first two.

- After Ctrl-C, the lines in the editor's buffer still ran. The shell now replaces the editor.
- After a `COMMIT` with an unknown outcome, the shell demanded and confirmed a `ROLLBACK`. A statement that ends the transaction no longer needs one.
- An error discarded a `BEGIN` later in its line, and the next lines autocommitted. That now counts as a failed `BEGIN`.
