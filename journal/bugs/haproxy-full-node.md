# HAProxy closed all sessions of a node at its connection limit

**Found by** an independent model tester of [`silent-nodes.lua`](haproxy-frozen-owner.md), which caused it. No release had it.

**How it showed.** A node with 1,024 descriptors got 800 WebSockets. 3 s later HAProxy closed the 700 that were established, with an open transaction.

**Cause.** Each health check opens a connection, which a full node does not accept. The script took the timeouts for a frozen node.

**Fix.** The script also keeps one connection to each node, and sends `HEAD /health` on it four times a second. Any response restarts the node's period of silence.

| Option | Verdict |
|---|---|
| The node accepts checks above its limit | Rejected. They are behind waiting clients in the kernel's queue, which it would have to refuse |
| Spare a node whose byte counters grow | Rejected. Idle WebSockets and slow queries send nothing |

**Twins.** A node that accepts late because it is saturated is spared in the same way. The connection closes when HAProxy stops, so a reload still ends the old process.

**Test.** `haproxy: a node at its connection limit keeps its sessions`.

**Cost.** One connection to each node. It is plain HTTP, so it does not protect nodes that HAProxy reaches over TLS.
