# A probe of the heartbeats prevented a takeover

Found by an independent model tester of the cluster's fixes, before any release had it. All PUTs under `heartbeats/` hung, and one node then lost the store.
Its peers went on committing, but did not fence it. A write to its database waited for the whole fault of 25 s, instead of 0.9 s.

**Cause.** Since [an earlier fix](shared-stall-of-one-prefix.md), a watcher had to write under `heartbeats/` before it fenced a member whose writes hang.
A member without the store reports the same impairment as an idle one whose heartbeats hang.

**Fix.** That probe is undone. The probe of `log/` stays, since a watcher that fails it could not commit either.

**Test.** The scenario `store-cut-during-heartbeat-hang`.

## A stall of all heartbeats fenced idle nodes

Without that probe, as in 0.4.0 and 0.4.1, busy nodes fenced those without commits. A busy node's log uploads count as writes, but an idle node had only its heartbeats.

**Fix.** The member tells the two cases apart itself, so no message changes. After half of its write timeout without a write, it writes one byte under `log/probe-`, and reports no impairment while such probes succeed.
A member without the store fails them, and is replaced if a peer is busy, but [not beside idle ones](no-takeover-during-heartbeat-stall.md).
At first, the probes also [hid a hang of the member's own log](log-probe-hid-hanging-log.md).

A probe does not make the node count as stable, which it must be to fence another. Otherwise, idle nodes would begin to fence idle members of 0.4.1 in such a stall.

**Test.** In `shared-heartbeat-hang`, 300 of 300 seeds failed without the fix, and none with it. Nor did any of 300 seeds of `store-cut-during-heartbeat-hang`, or of 14 other scenarios with stalls, hangs and ties.

**Cost.** While only its heartbeats stall, an idle node makes up to six more PUTs and deletions a second. It is no longer replaced if the stall is its own, as a busy node never was.
Idle members of 0.4.1 are still fenced by busy nodes.
