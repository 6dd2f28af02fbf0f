# Three seeds left a database unavailable after zone faults

Seeds 1727, 17706 and 18342 of `random-zone-faults` failed, of 20,000. The quorum was the first suspect, and had no part in any. Each now has a scenario that failed in all seeds before its fix.

| Seed | Cause | Fix | Scenario |
|---|---|---|---|
| 18342 | A small database had outrun its merges, so its writes waited. The merge was too small for a manifest of its own, and was left to the next snapshot. Without writes, that came 40 s later | A merge that writes wait for is published at once | `small-database-ahead-of-merges` |
| 17706 | A node started with `--change-log-stores` and was slow to add its buckets. It lost the swap of the registry to a later change, tried again, and undid that change. One of the retired buckets was lost, so no node with the newer options could start | A node that has lost that swap makes no change | `slow-start-with-outdated-buckets` |
| 1727 | The budget admitted one commit for each snapshot, on a slow store, and the request timeout was 1 s. Writes wait in their queues for 30 s, so each ran just after its request had timed out. All took effect, and none was answered | No queue holds a write for more than half of the request timeout | `queue-beyond-request-timeout` |

For 1727, a bound on the engine's queues alone made the seed pass, but not the scenario (3 of 240 writes succeeded, before and after). The writes were waiting for the budget, inside their commits. With both bounds, about 47 succeed and the others are refused without effect.

The first fix for 17706 only withdrew the option. Of 100,000 further seeds, 112729 then failed: the slow node found the later change's bucket lost, and any node may replace a lost bucket.
A node whose first read of the registry follows the later change still undid it, [until the registry had the time of each change](takeover-waits-for-log-stores.md).
With both fixes, seeds 0 to 99,999 passed at `b364bf2`.
