# Over WebSocket, an open script of over 4 KiB succeeded and was lost

**Found by** an independent model tester of the clients. 0.5.0 has it.

**How it showed.** `executeMultiple("BEGIN; 200 inserts")` succeeded in about 85 of 100 calls, and stored no row. With 100 inserts, each call was refused.

**Cause.** A node waits for the `close_stream` behind a text that [prepares later statements](../session-url.md). It does not parse a text of over 4 KiB, and took that for harmless.

**Fix.** It waits after each such text. **Twin:** a long `execute`, such as `CREATE TEMP TABLE ... AS SELECT`.

**Test.** `long_text_that_loses_its_effect_is_refused_although_its_close_arrives_later`.

**Cost.** A ping for a stream's first request, if it is that long and its close has not arrived. The wait ends with the close, which the client has already sent.
