# A steady slow reader lost its result

**Found by** an independent model tester, from reports about similar services.

**How it showed.** A Python loop over 50 rows a second failed after 22,552 of 100,000 rows.

**Cause.** Socket buffers held megabytes, so the node's write was blocked for 60 s while the client read steadily. The owner's timeout of 120 s between two fetches had the same fault, also over WebSocket.

**Fix.** A cursor's client gets an hour, and its node [renews the cursor](../cursors-across-moves.md#slow-readers) meanwhile. A refused token ends that within 90 s.

**Tests.** `steady_slow_reader_gets_all_rows` was the expected failure. `cursor_outlasts_a_pause_of_its_reader`, `reader_of_a_cursor_may_pause_until_the_cursor_expires` and
`paused_cursor_yields_its_slot_only_to_a_result_that_exceeds_a_response` cover the parts.

**Twin.** An export's client still has 60 s for each chunk, since a node runs only four transfers. That needs about 25 KB a second.
