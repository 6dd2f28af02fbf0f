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

## Other stacks

Go over HTTP/2, Deno and Bun [resend too](bugs/go-and-deno-resend-a-write.md), and send no `Origin`.

| Option | Result |
|---|---|
| Redirect every client | Rust's and Python's `libsql` follow no redirect, nor does `curl` by default, and every commit would pay |
| Redirect every Go request | Go resends no POST over HTTP/1.1. Its transport names the protocol in `User-Agent`, which a proxy keeps |
| `alpn http/1.1` in `haproxy.cfg` | It protects only Go, and only behind that file. `http-reuse never` and `option http-server-close` did not help |
| HAProxy adds a key and retries | Every write would store a response, and no cursor would stream |
| Redirect by `User-Agent` | Chosen. An unknown stack that resends must send a key or `Origin` |

A refusal of a redirected request can hide an earlier attempt's commit. Reporting each as `OUTCOME_UNKNOWN` would hide every rate limit and restriction. So only those that can precede the owner's
search for a receipt are converted, and `BLOCKED` only if a receipt exists. An attempt that a frozen node forwards after the other's 429 can still commit, which the manual states.
