# The client port: tokens, buffers and WebSocket

All figures are from release builds on a shared 32-core machine at a load average of 45 to 80, with one
node on 8 cores (`flotilla dev --nodes 1 -- --read-lease 1s`). They compare options, and are no
benchmark of the product.

## Tokens

Any node gets any request, so each node sees the tokens of all 400,000 databases. Revocation and
deletion must apply at once, and a node must not need a store request to check a token.

The check is split. The receiving node verifies the signature, and the owner compares the token's
database id and generation with the database's, which it has in memory anyway. So nothing about
revocation is cached, and the signature cache never needs invalidation. Its key is 128 bits of SHA-256
over the name and the token, so an entry's size does not depend on the token's.

CPU time of the foreground threads per request, from `wrk -c16` and `/proc/PID/task/*/schedstat`, in
three alternating runs of 2 s:

| Request | µs |
|---|---|
| `GET /v2`: the socket, HTTP and routing only | 16.5, 19.1, 14.6 |
| A 4 KB pipeline with the admin token, with the node's routing and its hand-off to a SQL thread | 61.2, 75.9, 54.8 |
| The same with a cached JWT | 64.5, 68.5, 57.3 |
| A JWT that is verified each time and refused, so nothing is executed | 74.8, 83.5, 73.6 |

A cached JWT is within the noise of the admin token. A verification costs about 60 µs, which would
double the foreground cost of a request. The first row left no reason to replace Axum's router.

## Buffers

Clients do not retry, so a limit that one tenant can exhaust is an outage for the others.

The first design had a ceiling for each kind of buffer, and let a database above 16 MiB use only half of
it. Arithmetic refuted it: one WebSocket can queue 16 MiB in small requests, so 40 tenants could take the
640 MiB for small requests. A limit proportional to the free memory, as in switch buffers, was rejected
on paper: tenants that arrive one after another and release nothing shrink the free part geometrically.

The tiers in `budget.rs` stop a database at a lower node total the more it holds. Each gap between two
tiers is over 100 times what a database may hold in the next lighter one.

A response cannot wait for memory, because it already occupies it, and it cannot be refused cleanly,
because its request may have committed. So one that does not fit is dropped with `OUTCOME_UNKNOWN`.

In a trial, 100 databases had 10 sockets each: five that never read a response of 10.7 MB, three with
stalled bodies of 1 or 32 MiB, and two with stalled headers. The buffers stayed at 472 to 535 MiB, and
none of another database's 2,976 commits failed. The process peaked at 1.4 to 1.7 GiB, so most of its
memory was not in these buffers. Its size did not fall afterwards, which looked like a leak, but is the
allocator's purge delay: with `MIMALLOC_PURGE_DELAY=100` it fell to 0.8 GiB within seconds.

## WebSocket

Each request becomes a pipeline, so the owner, forwarding and takeover know only one protocol. Stored SQL
belongs to the socket, and is stored and closed again inside each pipeline that uses it. Inlining it
would let a small batch expand without bound, and storing it once per stream would lose it in a takeover.

Tungstenite's message layer was rejected without a trial: it offers no hook between a frame's header and
its allocation, keeps its buffers at their largest size, and unmasks a whole frame in one poll. Only its
header codec and handshake are used.

Median round trip from Node.js in ms, as the range of three alternating runs. The WebSocket figure
includes `open_stream` and `close_stream`.

| Request | Pipeline | Cursor | WebSocket, first version | WebSocket |
|---|---|---|---|---|
| `SELECT 1` | 0.44-0.49 | 0.40-0.46 | 0.34-0.37 | 0.33-0.37 |
| 13 MB argument | 12.1-13.6 | 12.4-14.5 | 24.1-26.2 | 19.7-23.7 |
| 14 MB result | 20.4-27.3 | 23.0-25.6 | 33.8-50.1 | 30.9-39.4 |

The first measurement of the large argument gave 37 to 42 ms, and a profile showed 30% of the node's time
in JSON string scanning. Parsing in one pass instead of two, with reads of 64 KiB instead of 4 KiB, then
seemed to gain nothing: about 15 ms were the client's own masking, and hid the change in their noise. The
table uses a zero mask. The two changes were not measured apart, and neither touches results. The
remaining gap is one scan and one copy on the receiving node, which HTTP does not need.
