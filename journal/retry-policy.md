# The retry policy

## Problem

A forwarding node repeated a request on each successor until its timeout. A request that crashes its owner therefore
killed 4 of 5 nodes in 3 s. Waiting requests were woken by any change of the cluster, and then queued for a node-wide
slot every 300 µs, for up to 2 s, so a request for a shard that had moved waited behind those of other shards.

## Options

Only the last was built; the others were compared by reasoning.

| Rule for giving up | Why not |
|---|---|
| After two attempts without an answer | Two resets of a connection to a live owner would fail the request |
| After two nodes died during attempts | When a third of the nodes die at once, a request goes to its dead owner and then, one time in three, to a dead node that should claim the shard |
| After two *owners* died during attempts | A successor can claim the shard and die before the request is sent |
| **The same, and the second owner must first answer a probe** | Chosen. The probe costs one round trip between nodes, and only after an owner was lost |

A node that is asked to claim a shard cannot execute the request in the sender's epoch, so it now gets a message without
the body. Before, each waiting request was sent twice.

The cost: when a request does kill two owners, other requests that were on both at those moments also end with
`OUTCOME_UNKNOWN`. An owner cannot tell which request was the cause.

## Wake-ups

One task compares each awaited shard's destination after every change of the cluster, and wakes only the requests of
those that differ. The cluster needed no signal per shard for that. Without a change, a request waits for 4, 16, 64 and
then 256 ms, with jitter.

| | Before | After |
|---|---|---|
| Mechanisms | Fixed retry delay, node-wide spacing with a shrinking step, lookup at every fourth failure, polling for a key every 5 ms | Backoff, wake-up per shard, limit on lost owners |
| Constants | 6 | 4 |
| Lines of routing, without tests | 286 | 567 |
| Tasks for a forwarded commit on its owner | 2 | 1 |

The code grew: the limit on lost owners and the wake-ups are new, and the spacing was 17 lines.

## Result

In the simulator's `crashing-request`, with six nodes, the request killed 3 to 5 owners in the six failing seeds that I
printed without the limit, and kills at most 2 with it. In `mass-failure`, 3 of 9 nodes lose power at once and no write fails. The effect
of removing the spacing on other databases' latency during a takeover was not measured by itself.
