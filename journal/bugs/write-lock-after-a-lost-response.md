# A transaction outlasts its ROLLBACK after a lost response (open)

**Found by** an independent model tester of the clients. 0.3.0 has it too.

**How it shows.** A Go context expires during a statement of a write transaction. `Rollback` fails with `BATON_REUSED`, and the next writer waits for up to 5 s. A second `ROLLBACK` and `close` succeed without effect. Nothing commits.

**Cause.** Only the lost response has the stream's next baton. `BATON_REUSED` leaves that stream alone, and returns the baton of a new one.

**Open.** A returned baton that closes the old stream was not built. It would free the lock only at the connection's next use, and would let a replay end a live transaction, which `consumed_baton_never_runs_again` forbids.

**Test.** `rollback_after_a_lost_response_ends_its_transaction` is expected to fail.
