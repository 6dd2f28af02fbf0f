# Nodes with a wrong peer secret fenced the right ones

**Found by** an independent model tester of the operator's tools.

**How it showed.** Three new nodes with another `FLOTILLA_PEER_SECRET` outvoted and fenced the two running ones, which stayed at 503.

**Cause.** Nothing compared the peer key at a start, and a failed handshake looks like a failed node.

**Fix.** The `cluster` object has the fingerprint of the peer key. A node with another one exits if any heartbeat changes within 2 s, and otherwise records its own. So the secret
still changes after a stop of all nodes.

**Not covered.** Nodes of 0.3.0 record no fingerprint, so the first upgraded node is believed. So are nodes that start at the same moment on a stopped cluster.

**Test.** `peer_secret_changes_only_while_no_node_runs`.

**Cost.** The first start after a change waits 2 s.
