# A stall of all logs fenced the busy nodes

Found by an independent model tester of clients' histories, also in 0.3.0 and 0.4.0. All nodes' PUTs under `log/` hung for 8 s, while one node had no commits.
It fenced both others, whose waiting writes got `OUTCOME_UNKNOWN`. No acknowledged commit was lost.

**Cause.** A watcher confirmed every impairment with a probe under `blobs/`. So an idle one took its own log for working.

**Fix.** For a member whose log hangs, the watcher's first probe also writes one byte under `log/`. The key is outside every incarnation's prefix, so no release lists it.

**Twins.** A shared stall of `heartbeats/` fenced the nodes without commits. A probe of that prefix [was undone, and another fix followed](heartbeat-probe-prevented-takeover.md).

**Tests and cost.** In the scenario `shared-log-hang`, 25 of 25 seeds failed without the fix, and none of 100 fails with it.
Such a check makes one more PUT and deletion. A watcher that is killed between them, or a late PUT, leaves an object of one byte [until a sweep](late-log-probes.md).
