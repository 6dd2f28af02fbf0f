# Connections without a token filled a node's memory

**Found by** an independent model tester of the core.

**How it showed.** 14,500 connections each sent 62 KB of an unfinished request head to a node with `--memory 2GB`. It reached 1.9 GB, and refused every write.

**Cause.** Hyper's buffers were in no pool. So were those of a TLS handshake, of a WebSocket before `hello`, of a refused request's body, and of a client that pipelines health checks and reads nothing.

**Fix.** A limit on heads alone would have left those twins. So every connection that waits inside hyper, a handshake or a WebSocket is counted in one pool, unless it serves an accepted request
with a valid token and a small head. A full pool closes the oldest. Refusing the newest would let 3,000 silent connections keep all others out for 15 s.

| Input of 12,000 connections | Growth of the resident size, debug build |
|---|---|
| 62 KB of a head | 300 MB, constant from the 4,000th on |
| A refused request of 124 KB | 270 MB |
| 8 bytes of a head | 210 MB |
| An upgrade to WebSocket | 200 MB |

Those runs counted 32 KiB and twice the input, which was about half of the real size. The pool now counts 40 KiB and three times the input.

**Tests.** `connections_without_a_token_hold_bounded_memory` and `full_pool_ends_its_oldest_connections_and_spares_authenticated_ones`.

**Cost.** One access to a task-local variable for each read. A node has at most about 3,000 handshakes in progress.
