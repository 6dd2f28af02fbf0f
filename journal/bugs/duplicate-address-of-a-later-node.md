# A node with another's `--advertise` still restarted without end if it started first

**Found by** an independent model tester of the latest fixes.

**How it showed.** The node started 40 incarnations in 10 s, and did not exit.

**Cause.** [The check](duplicate-advertised-address.md) ran only before the first incarnation, when the other node was not yet listening.

**Fix.** It runs before each incarnation. The fenced one cannot answer it, since its peer server is cancelled first, and a cancelled runtime starts no task.

**Not covered.** An address at which no node of the cluster answers still passes.

**Test.** `address_of_a_node_that_starts_later_is_refused`.

**Cost.** After a fence too, a node waits up to 2 s if its own connections to the advertised address hang and no peer connects.
