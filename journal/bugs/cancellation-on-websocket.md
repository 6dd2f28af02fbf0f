# A request queued behind a cancelled one still ran

Found by an independent model check of `db cancel`, and first documented instead of fixed.

## How it showed

A WebSocket client sent a copy into an archive table and a `DELETE` on one stream, without waiting. `db cancel` stopped the copy,
and the `DELETE` ran.

## Cause

The engine fails the rest of a cancelled pipeline, and aborts its transaction. But each WebSocket request is a pipeline of its own.

## Fix

A cancellation closes its WebSocket stream, once that is outside a transaction. Later requests fail with `STREAM_EXPIRED`. Failing
only the queued requests would miss those that are still in the network, or unread behind 256 unanswered ones.

`@libsql/client` opens a stream for each call, and notices nothing. A client that keeps a stream must open another. The Go client
never would, and never has a second request in flight, so its stream stays open. Over HTTP, a client needs each response for its
next baton, so it has the error before it sends more.

## Test

`cancellation_stops_the_requests_behind_it_on_its_stream`, with and without a transaction.
