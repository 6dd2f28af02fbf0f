# A node with a slow link took the shards of another slow node

Found with the simulator: 1-2 of 192 seeds of `three-slow-nodes` failed, and which ones did changed with each change of timing. In one, a node was fenced and 17 writes had an unknown outcome.

## Cause and fix

A link that has just dropped to 0.8 MB/s still carries small log uploads in time, so its node accepted three shards of a node that was shedding. Their 1 MB of records delayed all of the store's responses by
1.4 s. A node now uploads 64 KiB before it takes a slow node's shards, and refuses them unless that has the latency that a returning node must have. The result holds for 1.2 s.

Cancelling the replay at a stall was considered. It comes too late, since all ranges are requested at once.

A first version took the giver's weight as the sign of shedding, but the request often arrives before that. The request's body now says so.

All of seeds 0 to 191 pass. With the first version, two had a p99 of 23 and 25 ms where 20 ms is allowed, because the link with three quarters of the demand was found only after 4-5 s.
Nothing was changed for that, so other seeds may show it again.

## Test and cost

The scenario `slow-link-of-receiver`. Shedding takes one more round trip.
