# A stall of all logs and all heartbeats fences the busy node

Fixed by [the one failure rule](../one-failure-rule.md), which replaced the mechanisms below.

Found by an independent model tester of the cluster's fixes, also in 0.3.0 and 0.4.1. All nodes' PUTs under `log/` and `heartbeats/` hung for 3 s, while `blobs/` worked and one of three nodes had commits.
An idle node fenced it, and its waiting writes got `OUTCOME_UNKNOWN`. No acknowledged commit was lost.

**Cause.** The busy node reported after 0.55 s that none of its writes succeed. An idle watcher's next heartbeat was up to 1 s away, so it had noticed no stall.
It [probed the log](shared-stall-of-one-prefix.md) only for a report of a hanging log, and confirmed this one with a probe under `blobs/`.

**Attempt, undone.** The watcher probed the log for both reports. That fenced no node in 200 seeds, nor in ten stalls on real processes, and a plain cut from the store was still repaired in 0.8-0.9 s.
But it delayed the takeover of a member that loses the store during a stall of all logs, beside idle peers. The watcher waits twice its probe's duration for the member to recover, and that probe now included the stall.

| Stall of all logs | Wait of a write without the change (two runs) | With it |
|---|---|---|
| 1.5 s | 1.9 s, 2.2 s | 4.9 s, 5.3 s |
| 3 s | 3.8 s, 3.8 s | 4.0 s, 8.9 s |
| 8 s | 8.8 s, 8.8 s | 11.9 s, 12.3 s |

Deriving that wait from the probe under `blobs/` alone may avoid the delay. It was not tried.

**Test.** The scenario `shared-log-and-heartbeat-hang` is an expected failure. About nine of ten seeds fail.
