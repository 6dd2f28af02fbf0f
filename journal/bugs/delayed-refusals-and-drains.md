# Delayed refusals stall shared pools, and drains fail WebSocket requests (open)

**Found** in the list of known bugs, which a model compiled from [admission.md](../admission.md) and the manual's caveats.

**Refusals.** A saturated node keeps the connection of a 429 for up to 5 s, and paces new connections. Light tenants that share a limited pool with a busy one then
wait, and so do health checks. The node cannot tell whose requests wait in a client's pool or in the listen backlog. Without the delay, goodput fell from 6,529 to 530 commits a
second in the recorded runs, which harms all tenants. Nothing new was tried. `refusal_frees_its_connection_at_once` is expected to fail.

**Drains.** A request can cross the close frame, after which a WebSocket may carry no response. Hrana has no message that asks a client to stop sending, so no server can
prevent this for a client that never pauses. `drain_answers_a_websocket_request_that_is_in_transit` is expected to fail.

The `drain` suite of `tests/clients` can show this on an overloaded machine: a debug build failed it in 3 of 16 runs at a load average of about 100 on 32 cores.
See [drain-test-on-a-busy-machine.md](drain-test-on-a-busy-machine.md).
