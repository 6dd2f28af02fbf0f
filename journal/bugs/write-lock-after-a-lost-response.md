# A transaction outlasts its ROLLBACK after a lost response

**Found by** an independent model tester of the clients. 0.3.0 has it too.

**How it shows.** A Go context expires during a statement of a write transaction. `Rollback` fails with `BATON_REUSED`, and the next writer waits for up to 5 s. A second `ROLLBACK` and `close` succeed without effect. Nothing commits.

**Cause.** Only the lost response has the stream's next baton. `BATON_REUSED` leaves that stream alone, and returns the baton of a new one.

**Rejected.** A returned baton that closes the old stream was not built. It would free the lock only at the connection's next use, and would let a replay end a live transaction, which `consumed_baton_never_runs_again` forbids.

**Fix.** The owner remembers the baton that a stream consumed last. A `ROLLBACK` or a `close` with it rolls the transaction back, at the end of the lost request if that still runs.
A duplicate cannot end a live transaction that way: after such a request none is open, and after the next one the baton is no longer the last.

**Twin.** A request that still ran when its stream was closed with the prefix `~` or `!` put that stream back, with its lock.

**Tests.** `rollback_after_a_lost_response_ends_its_transaction` was the expected failure. `transaction_that_is_given_up_during_its_request_ends_with_that_request` and `late_duplicate_of_a_rollback_leaves_the_next_transaction_open` are new.

**Remaining.** If the client sends another statement before its `ROLLBACK`, it has the baton of a new stream by then, and the old one keeps its lock for up to 5 s.
`rollback_after_a_lost_response_and_a_statement_ends_its_transaction` is expected to fail.
