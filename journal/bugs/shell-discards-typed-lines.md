# The shell discarded lines that were typed ahead

**Found by** an independent model tester of the commands. 0.3.0 has it.

**How it showed.** `DELETE FROM orders` and `WHERE id = 1` were typed while a statement ran. Both were echoed, but a `;` at the next prompt deleted all rows.
A paste into a terminal without bracketed paste did the same.

**Cause.** Each `readline` of rustyline read up to 1,024 bytes into a new buffer, and dropped what followed the first line.

**Fix.** Its feature `buffer-redux` keeps the buffer. The editor also dropped tabs, and now inserts them.

## Lines after an error

At first they ran, as in `sqlite3`. Two independent model testers of that version made them delete rows:

| How it showed | Fix |
|---|---|
| An error dropped the rest of its entry, such as a `BEGIN`, a `ROLLBACK`, or the start of a trigger or comment. Later lines ran without it | An error discards the editor's buffer and the terminal's input, until a paste pauses for 100 ms, and says so. A rule for a dropped `BEGIN` alone was removed |
| The lines in the editor's buffer ran after Ctrl-C | The same |
| Ctrl-C during the output was seen only after the next statement had been sent, also in 0.3.0 | The shell checks for it after each output |

The rest of a transaction may still arrive later, and would autocommit. So after an error that ends a transaction or fails its `BEGIN`, the shell refuses statements until `ROLLBACK`.
A statement that ends the transaction itself needs none: the first version confirmed a `ROLLBACK` after a `COMMIT` with an unknown outcome. By the code, an outermost `RELEASE` still does that.

**Tests.** Those of `shell.rs` from `lines_that_are_typed_ahead_all_run` on. The testers' scripts showed each case before its fix, and pass now.

**Cost.** An error appears 100 ms later.

## A slow paste

A third tester found that the discarding is a regression for a paste without brackets whose lines arrive over 100 ms apart. After an error, its `BEGIN` was discarded, and its later `DELETE` autocommitted, in 7 of 7 runs. 0.4.1 kept the rows.
The discarding also dropped the `.quit` of its own test, which then hung for ever.

**Fix.** An error discards nothing, so no result depends on a pause. Ctrl-C still discards, and the terminal does that by itself, so the shell cannot know
whether a `BEGIN` was lost. It then requires a `ROLLBACK`, and says that no transaction was open, so that a `COMMIT` with an unknown outcome does not seem undone.

**A loss that this would have reopened.** A pasted `BEGIN; INSERT INTO new SELECT misspelled FROM old; DROP TABLE old; COMMIT;` commits in `sqlite3`.
Aborting at each error, as `psql` does, would cost a typed transaction for each typing error. So only a `COMMIT` of the same line or bracketed paste is refused, which needs no clock.
