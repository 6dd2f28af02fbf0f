# Idle nodes replace no member while all heartbeats stall

Fixed by [the one failure rule](../one-failure-rule.md), which replaced the mechanisms below.

Found by an independent model tester of the cluster's fixes, also in 0.3.0 and 0.4.1. All PUTs under `heartbeats/` hung, and 4 s later one of three nodes lost the store.
Its peers were idle, or committed once a second. A write to its database still waited after 20 s, instead of 0.8 s. No commit was lost.

**Cause.** A watcher confirms an impairment only after 3 s in which its own writes have not stalled. Without heartbeats, that takes a commit about every 0.5 s.
[Probes of the log](heartbeat-probe-prevented-takeover.md) do not count.

**Why it is open.** If they counted, idle nodes would fence idle members of 0.4.1, which send no probes, in a stall of the heartbeats alone. That takes one fault during an upgrade, whereas this bug takes two.
The change was not built. It becomes safe once no member can run 0.4.1.

**Test.** The scenario `idle-store-cut-during-heartbeat-hang` is an expected failure. It fails in 100 of 100 seeds.
