# A Knex migration deletes child rows (open)

**Found by** an independent model tester of the clients. 0.3.0 and 0.4.0 have it.

**How it shows.** With `@libsql/sqlite3` over WebSocket, one `alter()` runs outside a transaction. A later one rebuilds a parent inside a transaction, and its `DROP TABLE` cascades.

**Cause.** Knex reads 1 from `PRAGMA foreign_keys`, and restores it with `ON`, which unlike [the default](../foreign-key-default.md) applies to `DROP TABLE`.

**Why it stays.** The manual promises each step: the default reads 1, `ON` makes a drop cascade, and `OFF` has no effect in a transaction. Any fix breaks one of those for a program that sends the same statements, so none was built.

**Test.** `rebuild_in_a_transaction_keeps_its_children_after_the_pragma_was_restored` is expected to fail.
