# An import aborted at a node's connection limit

**Found by** an independent model tester of the fixes. 0.3.0 does not have it.

**How it showed.** `db import` exited with code 3 after 45 s and created no database, while a healthy node at its connection limit was reading the upload.

**Cause.** `run_while_responsive` first probed after 15 s, on a new connection, which stayed in the accept queue as at a paused node. `db fork` and `db export` use the same function.

**Fix.** The first probe follows after 1 s, and later ones reuse its connection. A probe's timeout is ignored if the upload has advanced meanwhile.

**Not fixable.** If the node accepts no probe connection at all, and the transfer moves no byte for 45 s, the command sees exactly what it sees of a paused node.

**Tests.** `upload_continues_on_the_last_connection_of_its_node` and `idle_import_continues_after_its_node_reaches_the_connection_limit` failed before.

**Cost.** One small request a second. A slow upload to a paused node fails only after it has filled the socket's buffers.
