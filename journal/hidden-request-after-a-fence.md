# After a fenced node's error, the serverless clients autocommit (partly open)

**Found by** an independent model tester of the clients. 0.3.0 has it.

**How it showed.** A node was paused for 3 s during a transaction, and then reported that it was fenced. The application repeated the statement, which autocommitted.

**Cause.** After an error, both clients send a hidden `get_autocommit`, and silently drop their stream if that fails. The node closed that request's connection.

**Fix, for Python.** The node discards its listen backlog as soon as it stops accepting, instead of after its last response. A connection that opens in reaction to an error then waits for the next incarnation.
The tester's script had 0 of 144 autocommits, against 5 of 156. `connection_that_opens_while_a_fenced_node_stops_gets_a_response` failed before.
A very fast client could still connect before the node has stopped accepting.

**Open, for JavaScript.** It reuses connections, and a fenced node must close those, since they may hold requests from before the pause.
Sending `Connection: close` with every error of the fence was tried: 23 of 24 transactions still autocommitted, so it was undone.
The expected failure is "an error whose hidden request fails aborts its transaction".
