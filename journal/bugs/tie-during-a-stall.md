# Two nodes fenced each other in a stall of writes

Found by an independent model tester. Two nodes reset each other's connections 1.5 s into a stall of PUTs, and both were fenced. An earlier tester had found that under stalls of 4 s
that are 2.5 s apart, the survivor of two nodes took over after 10.7 s.

## Cause and fix

The node without the tie-breaker waits until the other would have fenced it. That time started with a successful read, although fencing needs a write. After any stall it was 3 s, which never fits between such stalls.

The time now starts with a probe that needs what a freeze needs: a write and a read under `nodes/`. It ends with a second probe, and is always the detection timeout plus 0.2 s. The rule for unstable watchers is gone.

## Twins

The tie no longer uses a heartbeat, so one from before a stall of GETs cannot start its time. Larger even partitions still rely on heartbeats, and can [fence both sides](partition-after-a-stall.md) while the store throttles.

## Tests and cost

Before the fix, `tie-during-stall` failed, as did 6 of 16 seeds of `tie-during-random-stall` and all of `takeover-between-stalls`. The second passes 1,000 seeds with it.

On real nodes, the first node now stays.

A tie costs two PUTs. A node that dies as a stall begins is replaced 1.3 s after its end, so the earlier tester's script measures 5.2 s, which is still above its limit of 5 s.
`survivor_of_two_nodes_takes_over_within_5_s_despite_stalls` is expected to fail.
Release 0.3.0 was faster only because it did not wait, and so fenced a live node.
