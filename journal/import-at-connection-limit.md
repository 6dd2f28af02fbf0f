# An import aborts at a node's connection limit (open)

**Found by** an independent model tester of the fixes. 0.3.0 does not have it.

**How it showed.** `db import` exited with code 3 after 45 s and created no database, while a healthy node at its connection limit was reading the upload.

**Cause.** `run_while_responsive` probes on a new connection, which stays in the accept queue as at a paused node. `db fork` and `db export` use the same function.

**Not fixed.** Counting the upload's progress would not cover a fork, or the end of an import. A probe connection that is opened first and kept
would, unless the node is already at its limit. Neither was tried in the remaining time. Without the probe, a transfer through a paused node hangs.

**Test.** `import_continues_while_its_node_accepts_no_connection` is the expected failure. It waits 45 s for the probe, beside the tests of paused nodes.
