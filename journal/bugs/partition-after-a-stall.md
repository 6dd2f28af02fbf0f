# A partition directly after a stall of the store fenced both sides

An independent model tester of client histories saw it once: all four nodes were fenced. In the simulator, 133 of 400 seeds with a stall of 4-8 s then fenced a node of the side that must stay.

## Cause

The side with the lowest address fenced the other, as it should. But the next incarnations of the fenced nodes found its heartbeats standing still for 1.6 s, and fenced it too.

| Mistake | Fix |
|---|---|
| `run_hedged` slept once for each of up to three attempts that had failed together, so a node resumed up to 2.25 s late | They share one delay, which a success also ends |
| The heartbeat's counter advanced after a write, so the first heartbeat after a recovery still had the old one | It advances before the write |
| A new incarnation counted as stable since the start of its process | It is stable from its own start |
| After a refusal, a watcher had to be stable for only 1.6 s, and not for the 3 s that the check of an impairment requires | All confirmations without a majority share that rule |

## Twins

- The tie of two nodes ignored stalls. It now has the same rule, and its time starts with a successful read.
- A watcher that was checking an impairment did not vote for over 3 s after the member had stopped answering. That now ends the check.

## Tests and cost

The scenarios `partition-after-stall` and `reset-after-stall` failed 23 of 64 and 4 of 4 seeds before. The first passed 4,000 seeds with the fix.

On four real nodes, GETs hung for 4-6 s, and connections between the halves were then reset. A node of the first half was fenced in 12 of 36 runs at `b3f189e`, and in none of 36 with the fix.
It was in none of 10 without the stall, and in none of 10 with a stall of exactly 5 s, which may be why the tester could not repeat it. Release 0.3.0 failed 9 of 10, and has [another cause](rejecting-partition.md) too.

A node without a majority that has just started, as the first one after all were killed, starts its takeover after 3 s instead of 1.7 s.

## A second tester

**A regression.** The survivor of two nodes never took over while it had a recurring fault, such as a pause of 330 ms every 2.7 s or hanging blob uploads, because it was never stable for 3 s.
It now wins the tie 3 s after its first read of the heartbeat. `watcher_that_is_never_stable_still_wins_a_tie` failed before. Those two cases take 3.2 s, and 1.1 s before the first fix.
With stalls of 4 s that are 2.5 s apart, the takeover took 10.7 s instead of 4.1 s.

**Open.** While the store throttles, or in a second short stall, heartbeats stand still although no watcher counts as impaired, and both sides are fenced. Requiring that the watcher's own heartbeats are fast was not built:
on a slow store, the first node after a failure of all would never take over. `partition_during_throttling_keeps_the_side_with_the_lowest_address` is expected to fail.

A third tester showed that the bounded tie brought back a case of 0.3.0. Both that and the takeover of 10.7 s are [fixed](tie-during-a-stall.md).
