# A node shed its shards after a stall of the store, and did not return

An independent model tester of client histories saw it once, on limited links: a node had no shard for 150 s, and its peers refused thousands of commits. All three causes are in 0.3.0 too.

## Causes and fixes

| Cause | Fix | Scenario, and its failed seeds before |
|---|---|---|
| A node without pending commits took no sample during a stall, and kept reporting a fast store. A busy peer then found itself severely slow. A node whose writes wait for the budget has no pending commits either | The age of a heartbeat that has stalled for 600 ms is a sample | `stall-beside-idle-peers`, 2 of 4 |
| After a stall or throttling, all nodes upload a backlog, and the last one to finish was slower than its peers | Samples are ignored for 60 s, as after a takeover. A stall counts if all watched peers report it | An earlier version of `backlog-after-throttling`, 2 of 2. `backlog-after-stall` was not run on the old code in its final form |
| The probe of the link needed twice the peers' upload rate, which included the load that the node had shed. With three nodes on links of 7 MB/s, that was 7-9 MB/s | It needs twice the rate that the node would have after its return | `return-on-limited-links`, 8 of 8 |

In the simulator, on links of 1.35 times the demand, one of three nodes was briefly slow. In six seeds it had no shard for at least 84 s, and 130-266 commits failed.
With the fix of the probe, it had one after 36 s in five seeds, and 0-6 failed.

## Real processes

The machine was saturated by other work. With a stall of 7 s and commits on one of three nodes, that node shed in 2 of 4 runs of 0.3.0, in 1 of 4 at `b3f189e`, and in none of 4 with the fixes or without the stall.

`flotilla-load faults --local 3` ran once for each build, with 4/15 of the standard load, of 35 MB/s and of `--max-backlog`. The store hung for 8 s in every 40 s, until a node shed or four times. Clients gave up after 10 s.

| Build | Stalls | Nodes that shed; were fenced | Errors from nodes | Timeouts of clients |
|---|---|---|---|---|
| 0.3.0 | 1 | 1; 0 | 0 | 3,508 |
| `b3f189e` | 3 | 1; 1 | 923 | 17,662 |
| With the fixes | 4 | 0; 0 | 0 | 5,932 |

The failing probe showed only in the simulator. In the real runs, the peers' delays of 85 ms and more gave a probe enough time.

## Cost

For 60 s after a shared stall, only severe delays make a node shed. In a small cluster, a node returns on a link up to a third slower than before.

## The part for throttling was undone

A second tester showed that `SlowDown` for 1.5% of the requests renewed the 60 s without end, so a slow node kept its shards. Samples are again ignored only during throttling, as in 0.3.0,
and `backlog_of_throttling_does_not_count_as_slowness` is expected to fail.

At a third of the standard load, that tester saw no commit fail through a survivor on links of 20 and 15 MB/s, with a kill, a rolling restart, throttling and four stalls of 8 s.
At 12 MB/s, or 1.8 times the demand, 10,109 failed in one run and none in another (25,981 before these fixes). The load average reached 60.

## Leads

- The fenced node at `b3f189e` completed no write for 3 s while its backlog filled its link, 7 s after the stall. That happened once in these eight stalls, and nothing was changed for it.
- A node that restarts while it is cut from a peer is a separate matter. In 27 of 200 simulator runs it had no shard after 2 minutes, whether or not it had been slow.
  All 27 had only one or two shards for each node, and every shard had an owner. No run with 4 or 12 for each node showed it.

## A second attempt for throttling

Ignoring samples for 60 s only after a sixth of the requests were refused cannot be renewed by light throttling. It passed 5 of 8 seeds of `backlog-after-throttling`. A lower share would be tuned to the scenario, so it was not kept.
