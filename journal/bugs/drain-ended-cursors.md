# A drain ended each cursor of over 1 MiB

**Found by** a model audit of the changelog. It was a regression: before cursors streamed, such a read was repeated unseen.

**Cause.** The statement runs in a thread of the owner, and a move closes its volume.

**Fix.** The reader's node fetches the rest ahead while the shard's move waits. [The design](../cursors-across-moves.md) has the options.

**Tests.** `cursor_outlasts_a_drain_of_its_owner` in the simulator was the expected failure. `unread_cursors_outlast_a_drain_and_keep_checking_their_tokens` failed before.

**Cost.** A drain takes as long as its cursors need to compute, up to 10 s. Their readers' nodes use scratch space.
