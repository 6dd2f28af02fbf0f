# Waiting requests kept a WebSocket's COMMIT from being read

**Found by** an independent model tester of the clients.

**How it showed.** 230 concurrent writes on one socket kept an open transaction from committing, until its timeout.

**Cause.** A socket with 256 unanswered requests was not read. Those requests waited for the write lock, and its holder's `COMMIT` was behind them. Each `execute()` of
`@libsql/client` has two, with the close of its stream.

**Fix.** While a stream of the socket waits for its next request inside a transaction, the socket is read up to 4,096 unanswered requests. Each one above 256 reserves
4 KiB for its response in the database's buffers. Without such a stream the limit stays, since it slows a bulk load that the buffers would refuse.

**Remaining.** Behind 4,096 waiting requests, or without a free buffer, the holder still times out. Every bound on memory has such a point.

**Test.** "ws: requests that wait for a transaction's lock do not block its COMMIT" in `libsql-client.test.ts`, which failed before.
