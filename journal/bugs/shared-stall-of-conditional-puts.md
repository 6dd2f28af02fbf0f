# A stall of all conditional PUTs fenced the busy node

Found by an independent model tester of the cluster's fixes, also in 0.3.0 and 0.4.1. A proxy held all nodes' conditional PUTs for 8 s, while one of three nodes had commits.
An idle node fenced it, so its waiting writes could get `OUTCOME_UNKNOWN`. No acknowledged commit was lost.

**Cause.** The watcher's [probe of the log](shared-stall-of-one-prefix.md) was a plain PUT, whereas log batches are conditional.

**Fix.** The probe requires that its key is absent, as a batch does.

**Test.** In the scenario `shared-conditional-put-hang`, 200 of 200 seeds failed without the fix, and none with it. The tester's script fenced no node in two runs.

**Cost.** A repeated probe that the store rejects takes one more GET. A hang of one node's own log is not confirmed until such a stall has ended.
Idle nodes of 0.4.1 still fence a busy one in such a stall.
