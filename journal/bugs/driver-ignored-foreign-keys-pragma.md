# `flotilla_db` ignored `PRAGMA foreign_keys` after a schema change, and lost it in a fork

- **Found by** an independent model tester of public bug reports, and one of the clients.
- **How it showed.** An Alembic revision added a column, turned the keys off and replaced a parent. Its children were deleted, unlike with `sqlite3`. A forked process did the same with an inherited connection.
- **Cause.** Schema changes begin the driver's transaction but not `sqlite3`'s, and SQLite ignores the pragma inside one. The same held after `WITH ... INSERT`, and in a script, before which `sqlite3` commits. The pragma also did not count as state for a fork.
- **Fix.** Where `sqlite3` would have no transaction, the driver sends `SUSPEND` or `RESUME`, and the assignment itself after the transaction. It splits a script for that. After a savepoint it raises. Raising everywhere would have failed migrations that worked, and committing first would have ended their atomicity.
- **Test.** `test_foreign_keys_pragma_applies_where_it_does_in_sqlite3`, and the other tests of `test_sqlite3_behaviour.py`.
- **Cost.** One more request after such a transaction.

The differential test found a gap in this fix, in 1 of its first 50 seeds: `sqlite3` begins no transaction for an `INSERT` that does not compile, so a later pragma applies there. The server does not tell
whether a statement has compiled, so the driver raises. The test is `test_foreign_keys_pragma_after_an_invalid_write_is_an_error`.

A tester of the fix found a twin: `sqlite3` also commits an explicit transaction before a script, so a script's `foreign_keys = OFF` after `BEGIN` was ignored and its `DELETE` cascaded.
The driver now treats any transaction that precedes a script like an implicit one. The cases with `BEGIN` in the same test failed before.
