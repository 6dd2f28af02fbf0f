# A browser's write gets its idempotency key by a redirect

**Problem.** Chromium resends a POST if a reused connection ends before the response. After a kill of the owner behind HAProxy, 4 or 5 of 6
running inserts were stored twice (`bugs/browser-resends-a-write.md`).

| Option | Result |
|---|---|
| `Connection: close` after each request with `Origin` | The first fix. It cost a handshake for each request, and failed with HTTP/2 at the proxy and after `preconnect` |
| Refuse writes, and name WebSocket | Safe, but the serverless client has no WebSocket |
| Redirect with 307 to `?idempotency_key=RANDOM` | Chosen. The first request runs nothing, and a repetition of the second gets the stored response |

Only a request that may commit is redirected, so reads and the statements inside a transaction cost nothing more. A request with a baton is
redirected too: its repetition would get `BATON_REUSED`, which says that it did not run. The location is relative, so it needs no public URL, and
the browser keeps `Authorization`.

**Evidence.** In `browser.test.ts`, a proxy ends the connection in place of the first successful response for each URL. Chromium resent a statement, a
transaction's first request and its `COMMIT`, and each row was stored once.

**Cost.** Two more round trips for a write, of which one is a preflight, and a stored response for 5 minutes. The node cannot tell a resent request from a
first one, so an error of a browser's write may describe only the second attempt.
