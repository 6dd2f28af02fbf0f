# Routing to the owner

## Problem

With 40 nodes, 39 of 40 requests reach a node that must forward them. On separate machines that hop has a round
trip of 2.3 ms at the median and 13 ms at p99, and a second node spends processor time on it.

## Options

| Option | Verdict |
|---|---|
| A 307 redirect | Rejected. JavaScript clients follow it without `Authorization`, and Rust and Python do not follow it |
| Hrana's `base_url` | Rejected. Three clients keep it for a whole connection, which then dies with that node |
| Publish the shard table, and let callers hash names | Not built. Every caller would need the hash function and a way to refresh the table |
| A response header with the owner's URL | Chosen. Stock clients ignore it, each response refreshes it, and a stale value is only forwarded |

The URL could travel in each forwarded reply. It is in the members' announcements instead, so the request path
has one lookup in the view and no more bytes between nodes, and `flotilla status` gets the same value.

## The load balancer

A HAProxy stick table stores only numbers, and a map has neither a size limit nor expiry. So the table holds
the CRC-32 of the owner's URL for each database, and a map with one entry for each node turns it into a server name.
Naming servers by `HOST:PORT` leaves nothing to keep in step by hand.

## Result

`tests/clients/run target/debug/flotilla owner-routing` sends 13 requests to a node that is not the owner. Without
routing 13 are forwarded, with the wrapper or HAProxy 0, and after a stale route 1. No request fails after the owner
is killed. The effect on latency was not measured here.

## The rules of the shipped wrapper and load balancer

With `owner-fetch.mts`, the first request of a database goes to `url`, and so does any request whose owner cannot be connected to. The
wrapper is for Node.js 20.3 or later, and for URLs with `/db/NAME/`. The application must be able to reach every node.

While a request waits, the wrapper probes its owner every 250 ms. If a probe gets no answer in 1 s, it forgets all routes to
that node. After that or a broken connection, it repeats the request at `url`. So that it runs once, each request to an
owner gets an [`Idempotency-Key`](../docs/api.md#repeating-a-request-safely), whose limits apply. The later requests of a transaction get none, and fail instead.
If the repetition fails too, the application gets `OUTCOME_UNKNOWN`.

`haproxy.cfg` remembers the owners of a million databases for an hour after their last request, and removes the header from
responses. Requests without `/db/NAME/`, and those whose owner fails its health check or is not among the
servers, go to the nodes in turn. A WebSocket stays on the node at which it was opened.

`silent-nodes.lua` closes the requests and WebSockets of a node that has answered no check for
about 3 s, unless most nodes fail the strict check. Their outcomes are unknown, and HAProxy does not repeat them.
It spares a node at its [connection limit](../docs/api.md), which it asks on one kept plain HTTP connection.

`haproxy.cfg` uses the strict check while at least half of the ready nodes pass it, and otherwise all ready nodes. So requests wait through a store stall.
