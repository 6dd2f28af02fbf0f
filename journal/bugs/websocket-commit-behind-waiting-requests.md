# Waiting requests kept a WebSocket's COMMIT from being read

**Found by** an independent model tester of the clients.

**How it showed.** 230 concurrent writes on one socket kept an open transaction from committing, until its timeout.

**Cause.** A socket with 256 unanswered requests was not read. Those requests waited for the write lock, and its holder's `COMMIT` was behind them. Each `execute()` of
`@libsql/client` has two, with the close of its stream.

**Fix.** While a stream of the socket waits for its next request inside a transaction, the socket is read up to 4,096 unanswered requests. Each one above 256 reserves
4 KiB for its response in the database's buffers. Without such a stream the limit stays, since it slows a bulk load that the buffers would refuse.

**Remaining.** Behind 4,096 waiting requests, or without a free buffer, the holder still times out. Every bound on memory has such a point:
to reach the `COMMIT`, a node must keep or refuse each request before it. Refusing would fail any number of writes to save one transaction.
`commit_behind_the_limit_of_unanswered_requests_succeeds` is the expected failure.

**Test.** "ws: requests that wait for a transaction's lock do not block its COMMIT" in `libsql-client.test.ts`, which failed before.

## Reading ahead closed the socket

An independent model tester of the upgrade sent 1,000 statements of 200 KB beside an idle transaction. The further requests filled the database's buffers, and the next
one closed the socket, which 0.3.0 had only slowed. Their reservations had the same limit as a request's body, so the body failed first.

They now have a lower limit, of 48 MiB for the database and 128 MiB for the node, and none is granted under memory pressure. That leaves room for a request of any size, whatever
the transaction holds. The cost is that a `COMMIT` behind 48 MiB of waiting requests times out, as in 0.3.0. The test is `idle_transaction_keeps_the_backpressure_on_large_requests`, which failed before.
