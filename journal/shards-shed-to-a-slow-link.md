# A node with a slow link took the shards of another slow node

Found with the simulator: 1-2 of 192 seeds of `three-slow-nodes` failed, and which ones did changed with each change of timing. In one, a node was fenced and 17 writes had an unknown outcome.

## Cause and fix

A link that has just dropped to 0.8 MB/s still carries small log uploads in time, so its node accepted three shards of a node that was shedding. Their 1 MB of records delayed all of the store's responses by
1.4 s. A node now uploads 64 KiB before it takes a slow node's shards, and refuses them unless that has the latency that a returning node must have. The result holds for 1.2 s.

Cancelling the replay at a stall was considered. It comes too late, since all ranges are requested at once.

## Still open

Two other seeds of 192 then had a p99 of 23 and 25 ms in the first period, where 20 ms is allowed. The link with three quarters of the demand was only slightly slow, and was found after 4-5 s. No write failed.

## Test and cost

The scenario `slow-link-of-receiver`. Shedding takes one more round trip.
