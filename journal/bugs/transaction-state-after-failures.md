# After some failures, a stream was wrong about its transaction

Found by an independent model tester of the clients.

## How it showed

| Trigger | Result |
|---|---|
| The `RELEASE` of the outermost savepoint failed at the size or memory limit | Later statements and `COMMIT` succeeded, without the earlier writes |
| `describe` failed at the memory limit | The transaction was gone, and its later statements autocommitted |
| FTS4's `SELECT optimize(t)` timed out in autocommit mode | Later writes were acknowledged, and vanished with the stream |

## Cause

The engine followed SQLite's autocommit flag, and only after `execute`. A failed `RELEASE` rolls back and then clears that flag again.
Compiling runs statements too, to read the schema. `optimize` opens a savepoint, which it cannot release once it is interrupted.

## Fix

Each use of a connection now compares the flag, a count of complete rollbacks and the number of savepoints before and after.

| Observation | Action |
|---|---|
| A failed statement has changed any of them, or was interrupted after it wrote rows | Roll back. An open transaction is aborted |
| A statement that is not transaction control has changed any of them, and succeeded | The request fails with `INTERNAL_ERROR`, and nothing of it is published |
| The stream and the connection disagree before a statement | The same |

So a trigger that nobody has found yet costs one request. A constraint error returns to autocommit mode only for a data change, which
can have a conflict clause, and for `COMMIT`.

## Tests

`transaction_state.rs` in the engine's tests.
