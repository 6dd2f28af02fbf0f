# A revoked token kept its database's buffers through idle WebSockets

**Found by** an independent model tester of the clients.

**How it showed.** A read-only token opened five cursors of 29 MB and was revoked. Valid tokens then got 429 for as long as its socket was open.
Sockets that were opened after the revocation could also fill the database's 128 MiB of socket state with `store_sql` and `open_stream`.

**Cause.** The node asked the owner about a token only while a message was arriving. None of these requests reaches the owner.

**Fix.** While either budget is past its limit for reading ahead, each socket asks the owner, and closes with 1008 if its token is revoked or its database is deleted.
The interval is inversely proportional to what the socket keeps, from 2 s to 128 s. The first version ignored deletion, which the owner reports with
another code, and the tester's script for [idle cursors](idle-cursors.md) still failed. `store_sql` also refuses a token that the node knows as revoked, as `open_stream` did [at first](revoked-token-behind-open-stream.md).

**Rejected.** Asking at all times would cost store requests for idle databases, and close sockets that are about to replace their token with `hello`.
A threshold for each socket is avoided by opening more sockets.

**Tests.** `revocation_or_deletion_closes_an_idle_socket_with_large_cursors`, `revocation_frees_stored_sql`, `revoked_token_cannot_store_sql`.

**Cost.** One timer for each socket, and the checks while buffers are scarce. While they are not, a revoked token's sockets keep what they have, which is under 48 MiB in each budget.
