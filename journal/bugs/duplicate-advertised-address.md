# A node with another's `--advertise` was fenced without end

**Found by** an independent model tester of the operator's tools.

**How it showed.** The node restarted 4 or 5 times a second, and left 2,700 permanent objects in 8 s.

**Cause.** The other node answered each ping with "the target is gone", so the members sealed each new incarnation at once.

**Fix.** Before it joins, a node with `--advertise` connects to that address. It exits if a node of the cluster completes the handshake, which it cannot yet do itself.

**Not covered.** An address that the node cannot reach itself passes the check.

**Test.** `address_of_another_node_is_refused`.

**Cost.** A start waits up to 2 s if connections to the advertised address hang.
