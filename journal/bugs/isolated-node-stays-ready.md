# A Kubernetes Service kept sending requests to a node that was cut off

**Found** in the list of known bugs, which a model compiled from [shared-faults.md](../shared-faults.md).

**How it showed.** A node without a network to the store and its peers answered `/health` with 200, and the requests that entered there timed out.

**Cause.** `/health` ignored all impairments, because a store stall would otherwise remove every node from the Service.

**Fix.** It fails while the store is impaired and no peer has answered for 3 s. A stall of the store alone, or a partition alone, still leaves it at 200.

**Test.** `health_check_fails_only_while_both_the_store_and_the_peers_are_unreachable`.

**Cost.** If the store and all other nodes fail together, the last node refuses connections through the Service instead of letting requests wait.

**Not changed.** A Service still uses a slow node, and one that reaches the store but no peer. Only `/health?strict` shows those.
