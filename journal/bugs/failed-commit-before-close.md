# After a failed COMMIT, the Python client autocommitted its next transaction

Found by an independent model tester of the clients.

## How it showed

A `COMMIT` failed on a deferred foreign key. The first write of the next `with connection:` block then survived that block's
rollback. Or the application inserted the missing parent and called `commit()` again, which succeeded without the earlier writes.

## Cause

The Rust client, which Python's wraps, sends `COMMIT`, `get_autocommit` and `close` in one pipeline. The failed `COMMIT` left the
transaction open, so the answer was false, and then `close` rolled back. The client kept that answer for its next stream.

## Fix

Answering true would stop the autocommit, but the second `commit()` would still succeed without the writes. The client's source
shows another way: if any request of the pipeline fails, it returns that error, and keeps its baton and its previous answer.

| A pipeline ends in `get_autocommit` and `close`, with an open transaction | `close` |
|---|---|
| A statement failed, and the transaction began in an earlier request | Fails with the same error. The stream and the transaction continue, as in SQLite |
| A statement failed, and the stream had no transaction before | Rolls back, and fails with the same error |
| `SAVEPOINT` began the transaction in this request | Rolls back, and fails with `STREAM_CLOSED` |
| Otherwise | Succeeds |

The last two failures are twins: in both, the client took itself to be in a transaction on a closed stream. So is a pipeline that
the engine refuses, for example for memory: it got no baton if it contained `close`, and now gets that of an aborted transaction.

The `COMMIT` of a transaction that the server had rolled back first still answered true. An independent model tester of the engine
showed that a second `commit()` then succeeded without the writes. Now `close` fails there too, and the transaction stays aborted until
the application rolls back (`only_rollback_ends_an_aborted_transaction`).

## Cost

Python's `with connection:` does not roll back after a failed `COMMIT`. The transaction then holds the write lock until the
application rolls back, as on a local file, or until a limit on transaction time aborts it.

## Tests

`closing.rs` in the engine's tests, and two tests with the real client in `test_libsql.py`.

## Statements prepared before BEGIN

An independent model tester of the engine found two twins.

| How it showed | Cause | Fix |
|---|---|---|
| A Rust statement that was prepared before `BEGIN` succeeded, rolled the transaction back, and later statements autocommitted | The client decides at `prepare` to close the stream, and without an error `close` succeeded | If the pipeline began in a transaction and ends in one, `close` fails, and the stream stays with an aborted transaction. Only `ROLLBACK` ends that |
| After `COMMIT`, `SAVEPOINT` and `INSERT` in one pipeline, `close` reported a rollback, but the transaction could commit | The new transaction was taken for the earlier one | The same |

The test is `close_that_would_silently_end_a_transaction_aborts_it`.

The same tester found that SQLAlchemy's `Session.commit()` returns its connection to the pool without a rollback after a failed `COMMIT`,
so a later session can repair and commit that transaction. It does the same with a local SQLite file, whose behaviour this is.
The server gets the same requests from a program that repairs its transaction on purpose, and aborting instead would break that.
`test_failed_commit_of_a_session_never_commits` is the expected failure.

## A rollback that a cursor hid

The same tester saw Python's next write survive `rollback()` after `RAISE(ROLLBACK)` in a statement with `RETURNING`. The client sends that as a
cursor of one step, which has no `get_autocommit`, so it took the transaction for open and omitted its next `BEGIN`. 0.4.0 aborted the transaction in such a cursor.
That [weakened a promise](queued-statement-after-rollback.md#the-first-fix-weakened-a-promise), and is undone: `conflict_clause_of_a_single_statement_cursor_returns_to_autocommit_mode`.
The bug is open again, since no response to a cursor changes the client's flag. `test_rollback_undoes_a_write_after_the_conflict_clause_of_a_cursor` is expected to fail.

## A connection that nobody rolls back

Keeping an aborted transaction after its failed `COMMIT` had two costs: see [script-after-failed-commit.md](script-after-failed-commit.md).
