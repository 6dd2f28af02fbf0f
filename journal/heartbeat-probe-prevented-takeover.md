# A probe of the heartbeats prevented a takeover

Found by an independent model tester of the cluster's fixes, before any release had it. All PUTs under `heartbeats/` hung, and one node then lost the store.
Its peers went on committing, but did not fence it. A write to its database waited for the whole fault of 25 s, instead of 0.9 s.

**Cause.** Since [an earlier fix](shared-stall-of-one-prefix.md), a watcher had to write under `heartbeats/` before it fenced a member whose writes hang.
A member without the store reports the same impairment as an idle one whose heartbeats hang.

**Fix.** That probe is undone. The probe of `log/` stays, since a watcher that fails it could not commit either.

**Test.** The scenario `store-cut-during-heartbeat-hang`.

**Cost, still open.** As in 0.4.0, a stall of all heartbeats fences nodes without commits, and `shared-heartbeat-hang` is expected to fail.
To tell the two cases apart, a ping's reply would have to name all of the member's impairments.
