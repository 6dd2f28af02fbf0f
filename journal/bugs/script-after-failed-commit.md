# After a failed commit, Python's scripts ran nothing

Found by an independent model tester of the latest fixes. 0.3.0 did not have it.

## How it showed

The owner restarted inside `with connection:`, whose commit raised an error. Each later `executescript` returned normally and wrote nothing.

## Cause

[An aborted transaction now outlasts its failed `COMMIT`](failed-commit-before-close.md), so that a repeated `commit()` fails too.
`with connection:` does not roll back then, and `Connection.executescript` discards every error, so no response can make it fail.

## Fix

The script has to run. The client's source shows that its request differs: no step wants rows or has arguments, while Python's `execute`
always wants rows. The baton records that a `COMMIT` has failed on the aborted transaction, and a script with that baton runs on a new
stream, as it did in 0.3.0. Every other request still fails until `ROLLBACK`. A script before the `COMMIT`, or after one that failed on a
deferred key, remains part of its transaction.

The record is a fixed nonce, because it must survive expiry and moves, and older nodes refuse a baton with a new field.

Twins: a `COMMIT` that the engine refuses sets the record too. A script with `close` that fails between its own `BEGIN` and `COMMIT` leaves the
transaction aborted, since its client still assumes one and would otherwise autocommit. This fix caused [two more bugs](detached-script-regressions.md).

## Cost

Rust's `execute` without parameters has the form of a script. After the failed `COMMIT` it autocommits, as in 0.3.0, and as in SQLite after a
`COMMIT` that rolled back. After a script, Python's `commit()` has no transaction, and succeeds.

## Tests

`script_runs_after_the_failed_commit_of_an_aborted_transaction` and the two tests after it in the engine's `closing.rs`, and
`test_script_runs_after_the_commit_of_an_aborted_transaction` with the real client, which was an expected failure.

## Stored SQL counted as a script

An independent model tester of the fixes found this regression. After a failed `COMMIT`, a batch whose first step had a `sql_id` got a new stream, and later writes autocommitted.
The rule excluded only texts that end a transaction. Now a script must begin with a text. `stored_statement_after_a_failed_commit_leaves_the_transaction_aborted` failed before.

## Open

| Defect | Why it stays | Expected failure |
|---|---|---|
| SQLAlchemy's pool gives the connection to another session, which fails once, visibly | That session sends the same requests as a program that repairs its transaction and commits again. Starting afresh would commit only the repair, and report success. So would undoing the cause, and for a plain repeated `commit()` too. That silent loss is worse than one error | `test_aborted_transaction_fails_no_later_session` |
| A script in an aborted transaction runs nothing, without an error, if the owner has not yet failed its `COMMIT`. By the code, that includes a `COMMIT` that never reached the owner | Running it would commit a part of a transaction, and the client hides the error | `test_script_in_an_aborted_transaction_runs_or_fails` |

## It returned, and was fixed again

A model audit found that 0.5.0 had removed this fix with its test, because the rule also matched Rust's `execute`. It now applies only to a sender whose header names Python's package, which is the one that hides the refusal.
The end of the baton's nonce records the failed `COMMIT`, so the baton is consumed as any other. After a constraint has failed the `COMMIT`, the script runs too, but the transaction stays aborted: if the script was a repair, the next `commit()` must not succeed.
The tests are `script_runs_after_a_failed_commit_if_its_client_would_hide_the_error` and the restored one with the real client. A `COMMIT` whose response is lost, or that an entry node refuses, leaves no record.
