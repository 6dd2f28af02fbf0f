# A probe of the log hid a hang of the node's own log

Found by an independent model tester of the cluster's fixes, before any release had it. The PUTs under one node's `log/ID/` and `heartbeats/ID` hung, but not those under `log/probe-`.
A write to its database waited 6.2 s beside idle peers, instead of 0.9 s.

**Cause.** Since [an earlier fix](heartbeat-probe-prevented-takeover.md), a successful probe suppressed the report that no write succeeds, even while a real log upload stalled. Only the slower check of a hanging log remained.

**Fix.** A probe counts only while the log has stalled for less than the write timeout. A node with commits is thus judged as in 0.4.1, so the fix adds no cost.

**Test.** In the scenario `hang-of-own-keys`, 200 of 200 seeds failed without the fix, and none with it. On real processes, the write waits 0.8 s.
