# Five kinds of work outlived their requests

**Found by** the first runs of `crates/flotilla/tests/client_port/request_endings.rs`, and by reading the code for it. That test starts a request on each route of the OpenAPI file, ends all of them in one of six ways, and waits until
the nodes' threads, transfer slots and pools are idle. A route that it does not know fails it.

| Ending | What stayed | For how long | Fix |
|---|---|---|---|
| Revocation | The token's running statements and streaming cursors, with their threads | The statement timeout; for a cursor, as long as its reader paused | The owner cancels the statements of tokens, which get `UNAUTHORIZED` |
| Revocation, deletion, `cancel` | Large pulls whose clients read nothing, with 6 of the node's 16 slots | 60 s | They ask the owner every second, as exports do |
| Disconnect | The running query of a WebSocket | The statement timeout | It is abandoned after 1 s, unless its text may begin a transaction |
| Death of the entry node | Its streaming cursors, with their threads on the owner | 120 s | A cursor knows its reader's node, and closes once that is sealed |
| Deletion | A request body that was still arriving | Minutes, at 128 KiB a second | The check for a revoked token also acts on `DATABASE_NOT_FOUND` |

**Tests.** Five of the six endings failed before, and so did `unfinished_body_of_a_deleted_database_is_refused`. `revocation_stops_the_running_statements_of_tokens_only` spares the admin's statement.
On a saturated machine, threads and slots were free after 0.3-3.2 s, and once after 7.3 s. The test allows 30 s, so that it does not depend on speed.

**A regression of the fix,** found by an independent model tester. At first every request outside a transaction was abandoned. The owner lets one that writes finish, so a slow batch with `BEGIN` left a transaction whose baton nobody had, and the next writer waited 5 s.
`closed_socket_rolls_back_a_transaction_that_its_running_request_began` failed on that. The search of the text misses a keyword with JSON escapes. A rollback by the owner would cover HTTP too. It was not tried, since an entry node may repeat an abandoned request.

**Unchanged.** A write or a transaction whose client has left still gets its statement timeout, so that a repetition finds its result. The admin's exports, imports and copies end only with their client, their node or their timeout.
A response that its client does not read stays in its pool until that client's timeout.
