# Clients that lose their stream: a session URL, or a refusal

## Problem

Several stock clients continue on a new stream without telling their application. The serverless clients do it after any network error, Go's
pool between calls, Rust and Python `libsql` after each statement outside a transaction, and `@libsql/client` after each call. The rest of a
transaction then autocommitted, or `foreign_keys = OFF` was acknowledged and gone. Six files of 616 lines guessed at clients and rewrote their
requests, and those guesses caused at least five further bugs (`bugs/script-after-failed-commit.md`, `bugs/hidden-rollback-in-scripts.md`).

Earlier entries called the first case unfixable, since the next request equals that of a new connection byte for byte. That was wrong: it held
only because `base_url` was always null. All those clients but `@libsql/client` keep `base_url` when they drop their baton.

## Decision

1. Only a successful `COMMIT`, a `ROLLBACK` or a close ends a transaction. Any other end leaves it aborted.
2. `base_url` carries a transaction flag, a flag for temporary objects and six pragmas. A request without a baton starts from that state.
3. What no URL can keep is refused. The engine decides at the end of the request, before it publishes anything, so a refusal has no effect.
4. The entry node turns a client's identity into `ClientTraits`. A trait causes an error or a URL, and never another meaning.

## Options

| Question | Rejected | Why |
|---|---|---|
| Which origin? | The `Host` header, or the socket's address if `Host` equals it | nginx by default sends its upstream's address as `Host`. The client would then send its token there in clear text |
| | `X-Forwarded-Proto` and `-Host` | They lack a stripped path prefix, and often the port. A wrong URL breaks a connection, where a refusal names the option |
| | Only `--public-url` | `dev` and a node with its own TLS would refuse safe requests. A loopback host or the node's TLS cannot leak a token |
| Who gets a URL? | Every client | `@libsql/client` gains nothing, and would depend on the URL being right |
| What is in it? | The baton | Proxies log URLs, and each new URL costs a browser a preflight |
| | An explicit `foreign_keys = ON` | Start-up code sends it. Alembic's rebuild would then delete child rows that it keeps today |
| What ends a lost transaction? | Only `ROLLBACK` | In an outage, the `ROLLBACK` of `transaction()` fails too and is never repeated, so the connection stayed unusable |
| | Any `BEGIN` | Python's port then sends an implicit `BEGIN`, and commits the second half of a transfer. It and JavaScript's `batch()` send theirs in a batch, so only a `BEGIN` outside a batch counts |
| How long is Go's flag set? | For the whole transaction | After a failed `COMMIT` the pool sends no `ROLLBACK`, and the connection failed for ever. One statement with the baton proves that the pool has not closed the stream |
| A lone `BEGIN` over WebSocket | Look for `close_stream` in the queue | The real client's close arrived after the execution had begun, so the `BEGIN` succeeded |
| | Wait some milliseconds | It is a race, and delays every such transaction. A ping's answer follows all that the client has sent, at one round trip |
| Extended constraint codes | In `code`, as Payload expects | Programs and the manual rely on `SQLITE_CONSTRAINT`. Prisma reads `rawCode`, which its client never decodes, so it needs a wrapper anyway |

## Cost

A hand-written rebuild with `execute("PRAGMA foreign_keys = OFF")` now fails at its first statement. A program that repaired a deferred
violation after `commit()` of Rust or Python gets an error. Behind a proxy, serverless and Go transactions need `--public-url`. Python's
`executescript` silently runs nothing in an aborted transaction again, because the guess that hid this autocommitted a Rust write.
No response makes `Connection.executescript` fail, since it discards the result of its call. Against a mock server, version 0.1.11 returned normally after
status 400, 401 and 500, a closed socket, invalid JSON, an empty result list and error results. `Cursor.executescript` raised an error after all seven, and sends
the same request. So failing the connection's next call instead would also fail programs that have handled the error.
The serverless clients are still recognized by the start and end of their bodies, since they send no header.
