# Unread cursors kept their buffers

**Found by** an independent model tester of the clients. 0.3.0 has it too.

**How it showed.** Idle WebSockets of two databases held cursors of 255 MiB, and a third database's request of 1.5 MB got 429. Neither a revocation of their tokens nor the deletion of their databases freed them.

**Cause.** A cursor counts as an unread response, but lacked the timeout of one.

**Fix.** A cursor of over 4 KiB has that timeout, by the bytes fetched. `fetch_cursor` then gets `OUTCOME_UNKNOWN`, since the batch has run.

**Test.** `unread_cursor_frees_its_buffer`.

**Cost.** A client that pauses for over 15 s before it has fetched such a cursor can lose its entries.

**Open.** `store_sql` and `open_stream` check no token, so a revoked one can fill its database's [budget for sockets](idle-websocket-buffers.md), after which valid clients open no stream on that node.
`revoked_token_cannot_store_sql` is expected to fail. No fix was built: a check of these requests would not free what a socket already holds.
