# A script after a failed COMMIT stayed half done, or ran twice

**Found by** an independent model tester of the clients. [The fix that lets such a script run](script-after-failed-commit.md) caused both bugs.

| How it showed | Cause | Fix |
|---|---|---|
| A script failed between `BEGIN` and `COMMIT`. Python's next `commit()` committed its first half, and Rust's later writes were never committed | The client normally sends `close` with it, which rolls back. Here it assumed a transaction, and sent none | A failed script with as many ends as `BEGIN`s is rolled back, and `get_autocommit` is true. That covers `SAVEPOINT` too |
| The same script with the same baton ran three times | It moved to a new stream without consuming the baton | The new stream's id is a hash of the old one and the script, so a repetition finds it used |

**Tests.** `failed_script_after_a_failed_commit_rolls_back_unless_it_only_begins`, which failed before.
The earlier test had sent a `close` that the client omits. `test_script_runs_after_the_commit_of_an_aborted_transaction` now has a failing script, with the real client.

**Tried and undone.** The script consumed its baton. An independent model tester of streams then lost one response, and Python's next `executescript` silently ran nothing,
because it hides `BATON_REUSED`. `script_after_a_failed_commit_runs_although_an_earlier_response_was_lost` failed with that change.

**The hash** passes that test, and `baton_of_a_failed_commit_runs_one_script`, which failed before. The refusal returns the baton of an aborted transaction, since the client still assumes one.
Its cost: if the response to the first script is lost and Python runs the same text again on purpose, it runs only once, without an error. Two different scripts can still share that baton.

**A third tester** lost the response to the second script after a failed `COMMIT`, and Python hid the third one's `BATON_REUSED`. A script that omits its `close` now ends its stream, as that request would.
`script_runs_after_the_response_to_the_second_one_was_lost` failed before. The same error after the lost response of a successful `COMMIT` is open, as in 0.3.0, since a used baton must run nothing:
`script_runs_after_the_response_to_a_commit_was_lost`.

## After 0.5.0: half of a script's transaction was committed

- **Found by** an independent model tester of the restored fix, before its release.
- **How it showed.** After a `COMMIT` that a constraint had failed, one script began a transaction and a second one continued it. Only the second was committed, even after `rollback()`.
- **Cause.** The first script's transaction was rolled back to restore the old abort, with its record of a failed `COMMIT`, so the second script ran outside any transaction.
- **Fix.** A transaction that the script leaves replaces the old abort, as after `execute("BEGIN")`.
- **Twins.** The record passed to a later transaction that the same request had begun and aborted. A script's leading `ROLLBACK` failed, and hid its `BEGIN`. A failed script was rolled back although a `BEGIN` followed its last `COMMIT`.
- **Tests.** `transaction_that_a_script_begins_after_a_failed_commit_stays_open` and `script_never_autocommits_after_the_abort_of_a_transaction_that_followed_a_commit` failed before.
- **Cost.** If a repair script has its own `BEGIN`, the next `commit()` succeeds and commits only that script.

## That fix committed half of a script with a savepoint

- **Found by** another independent model tester, before the release.
- **How it showed.** After a failed `COMMIT`, a script failed between `SAVEPOINT` and `RELEASE`, and `commit()` committed its first half without an error. And after a script's own `BEGIN` and `COMMIT`, the next write failed with the old abort.
- **Cause.** Only `COMMIT` and `ROLLBACK` counted as the end of a script's transaction. The old abort was restored whenever the script left no transaction.
- **Fix.** The outermost `RELEASE` counts too, so the failed script is rolled back and `commit()` raises. A successful script with its own `BEGIN` replaces the old abort.
- **Tests.** `test_failed_script_after_a_failed_commit_commits_nothing` and `test_transaction_of_a_script_replaces_that_of_a_failed_commit` failed before, with the real client.
