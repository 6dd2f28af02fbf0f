# After a fenced node's error, the serverless clients autocommit (partly open)

**Found by** an independent model tester of the clients. 0.3.0 has it.

**How it showed.** A node was paused for 3 s during a transaction, and then reported that it was fenced. The application repeated the statement, which autocommitted.

**Cause.** After an error, both clients send a hidden `get_autocommit`, and silently drop their stream if that fails. The node closed that request's connection.

**Fix.** The node discards its listen backlog as soon as it stops accepting, and only then sends its errors, with `Connection: close`. A connection that opens in reaction to one waits for the next incarnation.
The first version did not delay the errors, and an independent model tester of it still saw 2 autocommits in 216 transactions. The Python script now had none in 144.

**Test.** `connection_that_opens_while_a_fenced_node_stops_gets_a_response` failed in 14 of 18 runs with the first version, and in none of 36 now.

**Open, for JavaScript.** It may reuse an idle connection, which a fenced node must close, since it may hold a request from before the pause. 2 of 48 transactions still autocommitted, against 23 of 24.
The expected failure is "an error whose hidden request fails aborts its transaction".
