# Go's pool reused a WebSocket with a leftover transaction or a failed stream

**Found by** an independent model tester of the clients. 0.3.0 had both bugs.

**How it showed.** After `tx.Commit()` failed on a deferred key, later `db.Exec` calls succeeded inside that transaction, and were never committed.
After one refusal, or the `COMMIT` of an aborted transaction, every later call of the pool failed.

**Cause.** `database/sql` pools a connection after any `COMMIT` or `ROLLBACK`, and replaces it only after a socket error. The WebSocket driver never resets its one stream.

**Fix of the lost writes.** If that client's `COMMIT` leaves a transaction, its stream refuses all but `COMMIT` and `ROLLBACK` until the transaction ends.
It keeps its socket, pragmas and temporary objects.

**Tried and rejected.** An independent model tester of streams found both effects of the first attempt.

| Attempt | Result |
|---|---|
| Close the socket | `database/sql` silently repeats the next call on a new one. The rest of a transaction of `db.Exec("BEGIN")` autocommitted, and a `REPLACE` cascaded because `foreign_keys = OFF` was lost |
| Keep the stream after a refusal outside a transaction | The statements after a refused `BEGIN` would autocommit |
| Roll back on the open socket | A program that sends its own `COMMIT` would autocommit its repair |

**Tests.** `go_client_must_roll_back_after_a_failed_commit_and_keeps_its_session` and `go_client_gets_errors_on_its_open_socket_after_a_refusal` replay the client's requests.
Both failed while the node closed the socket.

**Open.** The pool does not recover by itself, as in 0.3.0: `go_client_recovers_after_a_refusal` is expected to fail.

**Cost.** `db.Exec("COMMIT")` and `tx.Commit()` send the same request, so Go can repair a transaction only if it spells the `COMMIT` otherwise, such as `END`.
0.3.0 allowed the repair: `go_client_repairs_its_transaction_after_a_failed_commit` is expected to fail.
