# Handshakes kept a small TLS store overloaded

**Found by** an independent model tester of the stores. After one pause of 3 s, MinIO on one core with an RSA-4096 certificate stayed at 100%, and no commit succeeded.
On a mock with handshakes of 3 ms, three idle nodes sent 134 handshakes a second and no request.

**Cause.** Each request or hedge without a connection opened one. The handshakes waited in the store's queue for longer than their timeout of 2 s, so the store did their work for nothing, and their successors refilled the queue.

**Fix.** Each pool limits its TLS handshakes. The limit starts at two, doubles in each round trip in which it is reached, and falls by one for each handshake that takes 500 ms.
A handshake gets its full timeout from its turn on, and one whose request has gone is not started. One in each 250 ms may exceed the limits of all pools of a server, and the other pools follow a fast one.

| Option | Why not |
|---|---|
| A fixed limit | Four would give a cold successor its 480 connections in 120 round trips instead of 8. Sixteen in each of a node's 14 pools are already too many for a small store |
| A strict limit on whole attempts | Attempts that a cut has swallowed would hold it until their retransmission, 1 s later. One node would then return from a shared outage later than the others, and be replaced |
| A strict limit on TLS alone, after the TCP handshake (`33d44a50`) | It had that very fault behind a proxy that accepts connections during an outage, as an independent model tester showed. After outages of 0.2-1 s, commits resumed 4 s late, and 4 of 10 fenced a healthy node. The waiters had connected during the outage, and were dead too |
| That excess in each pool (`ce3aef29`) | Three nodes could send 168 a second. On a busy machine the mock served 115, and stayed overloaded in 4 of 4 runs |

**Still open** for a store that serves about 80 handshakes a second (the mock with 8 ms): two for each of 42 pools already make a queue of a second. With 3 ms, commits resumed after 20 s, against 40 s with an excess in each pool (one run each). On a busy machine it did not settle in two runs, in which 11 of 17 commits succeeded.
One limit for all pools of a server was not tried, since a burst of fetches would then delay the log. `three_nodes_keep_the_queue_of_a_small_store_short` is the expected failure, on a model of the store.

**Tests.** `slow_store_gets_a_bounded_number_of_handshakes` was an expected failure. Also `limit_grows_on_a_fast_store_and_falls_on_a_slow_one` and `handshakes_that_have_died_in_an_outage_hardly_delay_later_ones`.

**Cost.** Over TLS, a first burst of `n` connections takes about `log2(n)` handshakes in a row. The first one after an outage can be 500 ms late: in seven outages, commits resumed after 0.3-0.6 s. Plain HTTP has no limit.
