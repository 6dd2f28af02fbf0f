# Cursors blocked their own `fetch_cursor`

**Found by** an independent model tester of the clients.

**How it showed.** Once a database's cursors held over 128 MiB, `fetch_cursor` closed the socket with 1013.

**Cause.** Every message needed a request buffer, even those that free one.

**Fix.** An unfragmented message of up to 4 KiB is read even if its reservation fails. A request for the owner, which keeps its message, still needs one.

**Test.** `cursor_is_fetched_and_closed_without_a_free_buffer`.

**Cost.** Up to 4 KiB for each socket is uncounted while it is parsed.
