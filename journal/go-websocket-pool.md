# Go's pool reused a WebSocket with a leftover transaction or a failed stream

**Found by** an independent model tester of the clients. 0.3.0 had both bugs.

**How it showed.** After `tx.Commit()` failed on a deferred key, later `db.Exec` calls succeeded inside that transaction, and were never committed.
After one refusal, or the `COMMIT` of an aborted transaction, every later call of the pool failed.

**Cause.** `database/sql` pools a connection after any `COMMIT` or `ROLLBACK`, and replaces it only after a socket error. The WebSocket driver never resets its one stream.

**Fix.** When that stream fails, or its `COMMIT` or `ROLLBACK` leaves a transaction, the node stops reading, sends the error, and closes the socket. The next request is not
read, so its repetition on a new socket is safe. A refusal outside a transaction leaves the stream usable, with its pragmas, because this client awaits each response.

A rollback on the open socket was rejected: a program that sends `COMMIT` on its own `sql.Conn` would autocommit its repair.

**Tests.** `go_client_loses_its_socket_if_the_end_of_its_transaction_fails` and `go_client_keeps_its_stream_after_a_refusal_outside_a_transaction` replay the client's requests. Both failed before.

**Cost.** The new connection has the default pragmas. Over WebSocket, Go can repair a transaction only if it spells the `COMMIT` otherwise, such as `END`.
