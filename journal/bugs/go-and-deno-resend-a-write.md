# Writes of Go over HTTP/2, Deno and Bun ran twice

**Found by** an independent model tester of the clients. 0.5.0 has it.

**How it showed.** Behind `haproxy.cfg` with TLS and HTTP/2, three kills of the owner made 27-48 of Go's single inserts commit twice, without an error. A `COMMIT` that had committed
got `STREAM_EXPIRED`. Under Deno, 31 inserts committed twice over HTTP/1.1.

**Cause.** If a node's connection ends before the response, HAProxy closes the client's connection, or resets its HTTP/2 stream with `REFUSED_STREAM`. Go then resends over HTTP/2, and Deno
over both protocols. Only requests with `Origin` were [redirected to a key](../browser-idempotency-key.md).

**Fix.** The node also redirects by `User-Agent`: `Deno/`, `Bun/`, `Go-http-client/2`, and `libsql-client-go` with any agent but `Go-http-client/1.1`.

**Twins.**

- Bun 1.2.23 resent both clients' inserts. Bun 1.5 did not, over HTTP/1.1.
- A resent write could get 401, 403 or 503 after its first attempt had committed. It now gets `OUTCOME_UNKNOWN`.
- A redirect's key counted as the client's own, so a serverless client in a browser got HTTP errors, and lost its temporary objects and counters.

**Test.** `client_port/resent_writes.rs`. With the real clients and three kills, no insert of 18,692 (Go) or 19,333 (Deno) was stored twice.

**Cost.** A write of these stacks sends its body twice, takes one more round trip to the entry node, and stores its response for 5 minutes. Go over HTTP/1.1 and Node.js pay nothing.
