# Cursors that stream

**Problem.** A cursor's batch ran to its end into one buffer, so a result over 32 MiB of JSON failed without a row. That is a table of about 6 MB with small values.
The aim: any result in bounded memory through any node, a slow reader that holds nothing which others need, and no cut result that looks complete.

**Design.** The job keeps its thread and hands chunks of 96 KiB to a queue of 512 KiB. The entry node pulls them by index with `FetchChunk`, so a forwarded fetch can be repeated.
The first part passes the output gate for its whole snapshot. Later ones need the token's check and a confirmation of the last 200 ms, as a transaction's later reads do.
That is stricter than 0.4.2, which confirmed the whole response once and then sent it at the reader's pace without any check. No later chunk shows anything
but that snapshot, also in later steps (`idle_readers_delay_no_request_and_see_their_snapshot`), so P4 and the revocation promise need no exemption for cursors.

| Question | Option | Verdict |
|---|---|---|
| What waits for the reader? | A suspended statement without a thread | Not built. Every layer from the batch to the statement would have to be resumable |
| | A spool on the scratch disk | Not built. It holds disk that others need, and an endless query fills it |
| | The job's thread | Chosen, with 128 for a node. The job gives up its database's reader permit, and is exempt from eviction because it cannot run again |
| When does it begin? | At 64 KiB, or after 40 ms | No. A whole response is repeated unseen after a move, and a streamed one is cut. Small slow queries would have lost that |
| | At 4 MiB, with chunks of 1 MiB | Built first. 320 stalled readers on two nodes held all client buffers (298 MB) and SQL memory (430 MB) of each, so a neighbour's response of 10 MB failed. Such chunks also use the bulk connection, whose threads have a low priority |
| | At 1 MiB, with chunks of 96 KiB | Chosen. The same readers hold 20 MB and 79 MB, and the neighbours' responses and cursors succeed |
| The baton precedes the rows, but describes the stream after them | Conservative flags in an early baton | No. They reach `base_url` and the report of a lost transaction |
| | Stream only where all later steps are queries | Chosen. Every tested client sends its large reads so. A query that writes, such as FTS's `optimize`, ends the option before the first chunk and fails after it |
| Rust's `libsql` runs statements while it iterates over rows | The next request waits for the reader | It would deadlock a program that worked up to 32 MiB |
| | Outside a transaction the baton names a new stream. Inside one, the next request lets the job run 32 MiB ahead | Chosen |
| The database moves | Run the query again, and skip a prefix with the same hash | Not built. The rest could show the client's own later writes, so a loop that copies rows would copy its copies. With an equal commit id it would help only idle databases |
| | An `error` entry | Chosen. A cursor counts as an open transaction, so balancing waits for it. Each attempt at a move then suspended the shard, so none begins beside a cursor. A drain [now saves the rest](cursors-across-moves.md) |

Rust's `libsql` takes a clean end of the body for the end of the rows. So HTTP/1.0, whose bodies end with their connection, gets no stream.

**Measured.** Two nodes of 2 cores each, on a machine with a load average over 100; `curl` reads a table of 10 million rows, 1.4 GB of JSON, twice through each node.
The first byte came after 8 and 11 ms at the owner and 20 ms through its peer, and the last after 6-7 s and 9-10 s. The peer's resident size grew by 14 MB.
Over WebSocket, with a read-only token and two fetches of 1,000 rows in flight, one run each took 8 and 15 ms to the first rows, and 5.7 and 6.7 s to the last.
In one run beside the stalled readers, three forwarded pipelines of 10 MB took 5 to 9 s, after large writes; a second run had at most 0.6 s. The guess is the bulk connection's wait behind snapshots.

**WebSocket.** Each `fetch_cursor` with a database's token asked the owner with `Describe`, which waits for a store request. A small cursor took 22.9 ms and 295 µs, where `execute` took 11.6 ms and 151 µs.
With the rule of the later chunks it took 14.3 ms and 170 µs, but a replaced owner then accepted a revoked token for 200 ms, which 0.4.2 did not. So each such fetch waits for a store request again.
A fetch needs only a check that began after its arrival, though, and clients send fetches without waiting. So those now share one, and outside a transaction that of `open_cursor`.
The admin token cannot be revoked, and its fetches do not wait.
