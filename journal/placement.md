# Placement and slow nodes

## Problem

On 40 machines one node with a slow link owned 2.5% of the commits and set the cluster's p99. Its weight fell by a
quarter every 5-10 s, down to an eighth, each move uploaded three snapshots through the slow link, and takeovers ignored
weights. Three separate rules chose a shard's next owner. One unreadable manifest stopped all balancing, because a round was
skipped while any shard had no owner. [Balancing](balancing.md) describes that design.

## Design

[A paired check](slow-nodes.md) has since replaced the weights and the sampling. `docs/membership.md` has the rules of placement. The reasons:

- **Probes, not commit latency.** A tenant with slow SQL would make each of its owners shed in turn.
- **A node's 90th percentile against its peers' 95th.** When the store slows down for all, the peers' figure rises 0.4 s before a
  node's own, and falls after it. Before it acts, a node also has up to eight peers write a probe, since idle ones know nothing.
- **Weight 0 at once.** One node of five has 20% of the commits. Halving would need five steps of about a second to get under 1%.
- **Five link probes in 20 s.** An idle link has no queue, so latency alone passes a slow link, and one probe passes a flapping one.
- **One cost for count and load.** Two kinds of move needed rules that kept them from undoing each other.
- **The receiver asks.** It knows its own deficit, so reservations and their timeouts are gone.

## Shedding or sealing the own log

Simulator, 5 nodes, 80 commits/s each, two seeds. Both start 0.8-1.5 s after the fault.

| Case | Shedding: p99 of the first 3 s; later; failed | Sealing: time until sealed; failed |
|---|---|---|
| Link at a quarter of the demand | 92-231 ms; 12 ms; 0 | 0.09-0.12 s; 1-2 |
| 35 ms of added delay | 45 ms; 12 ms; 0 | 0.09-0.10 s; 0-2 |
| Starved processor | 66-68 ms; 12 ms; 0 | 0.17-0.8 s; 1-3 |

Sealing is quick, but fails the requests that entered through the node, and closes its connections. Shedding was chosen.

## What failed

| Version | Observation | Change |
|---|---|---|
| Any accepting node takes shed shards | Of three nodes that slowed down together, each gave shards to the others, and one needed a second round 5.6 s later | A node refuses shards while its newest samples are slow |
| Log latency alone | At three quarters of the demand the link scheduler kept the log at 22-29 ms, around the limit of a noisy machine, and nothing moved | The `link` resource |
| `link` slow after 0.8 s | With a load average of 100 on 32 cores, healthy nodes measured false capacities and shed, which overloaded the rest | 6 s, only while saturated; a wider margin beside busy peers |
| At most 11 of 40 nodes limited, the slowest first | About 15 machines were weak. Each new one displaced another, which got its full share and was slow within seconds: spikes of 1.5-4.4 s. The rest carried 2,300 commits/s. After 13 kills, about 20 nodes carried all load, and the cluster never recovered | No displacement. A floor on the weights, which counts lost nodes. A node stays at half of the weight at which it failed |
| A floor of at most 1/2 for every node; comparison with unlimited peers only | On 24 machines the reference fell with each node that left it, until 17 were limited and the other 7 had 1.5 times their share. A node with a log latency of 5 s kept 33 shards | The median of all members; a floor of up to 1; unfit nodes are exempt |
| A sixteenth of the load per round | Rounds took 3-7 s on those machines, so a restarted node needed 20-30 s to refill | An eighth per second |

The same 24 machines at 36,000 commits/s, one run each. A bare PUT had a p99 of 77-85 ms. The second build also has changes
to the hand-over and the link scheduler, and its nodes were restarted after the set-up, so the gain is not this change's alone.

| | Floor of 1/2 | Floor of up to 1, unfit nodes |
|---|---|---|
| p99 in periods of 5 s, from 5 to 85 s | 75-288 ms | 54-94 ms, and once 285 ms |
| After 8 kills | 429s and timeouts until the end | No failure after the first 5 s; p99 0.5-1.8 s until the nodes returned |
| Failed commits, with a kill, a pause and the 8 kills | 305,920 | 2,381 |

## Size

| | Before | After |
|---|---|---|
| Adaptive mechanisms | 6: detector, own health, isolation and relay, sealer order, weight, four kinds of move | 6: detector, own health, relay, sealer order, capacity, placement |
| Of them, types without I/O that have tests | 1 | 4 |
| Named constants | 49 | 70 |
| Lines without tests, in `cluster` and the balancer | 2,003 | About 3,650 |

The code did not get smaller. It covers more: slow processors and peer links, probes, hanging requests, and gauges.

## Open

- A rolling restart of those 24 machines, one node every 6 s whether or not the last had finished, failed 62,576 commits. Drains took
  0.7-16 s, so up to three nodes were out, and the restarted ones refilled slowly. The pacing by time and the end of a stalled drain
  followed, and have not run on separate machines.
- With 1,000 simulated nodes, the 10 s after the join have 49 peer requests per node and second, against 33 with 100. The last moves,
  each announced to all members, are the likely cause. This was not checked.
- When most machines are marginal, nodes are found slow again every 30-60 s, and each time some shards move.
- A tenant that saturates a node's processor or link can make that node shed, and then the next.

## Saturation

On links of 1.3 times the mean demand, which seeds of `faults-on-limited-links` failed changed with every change of timing. A trace of seed 13 showed why. Three nodes had 365, 290 and 235
requests a second, within the tolerance. After an overload the lightest recovered in 3 s, while the busiest, with 7% of spare rate, made its writes wait for over 50 s.

| Option | Result |
|---|---|
| A lower tolerance | Not built. The standard load's busiest databases change every 200 s, so shards would move all the time |
| A lower weight while writes wait | Not built. The shards would move back afterwards |
| Equal loads, whatever the counts, only while writes have waited for 5 s | Chosen. Seed 13 recovered from the double load in 23 s with one move (limit 48 s) |

With six nodes, that alone was not enough. The saturated node then lacked shards, and got the busiest ones back. Now it asks for none, and a receiver that is busier than its donor gets idle ones.
Its busiest shard also warmed for 20 s, so the moves of a saturated node wait for 1 s only. And a restarted node found itself slow from the downloads of its incoming shards, so it ignores its samples for 1.2 s after each.

Seed 30 then passed with two of three timings. In the third, a returning node still found itself slow from its downloads, and shed its shards. With the default cost of an idle shard it failed with
both timings tried: counts outweigh the load there, and moves end after the limit. Both then passed by a change of timing in compaction.

Two causes were fixed later. A returning node was also the standby of a share of the shards, and spent about a third of its link on them. It now fetches nothing as a standby while it asks for shards: in seed 30 its
return ended after 18 s, against over 36 s (the limit). And its downloads no longer count as [slowness](slow-nodes.md).

A third cause remained with the default cost of an idle shard: balancing by counts undid the moves of relief, with 13 and 19 moves after a store outage, which ended after 28 and 31.5 s of the allowed 31.7 s.
A receiver now gets no busy shard that makes it the busier node, and for two minutes after any saturation, uneven counts have the wide tolerance of the next section.

That is still not enough. In two builds, seed 30 with the default cost recovered from the outage after 25 s, and then later than the limit; with the scaled cost it took 21.5 and 29 s. Commits had stopped failing after 23.5 s, but
a node that was still saturated gave away one more shard. Relief needs an unsaturated receiver, so it starts late when all nodes are saturated. Evening out the loads before the links are full was not tried.

The main cause was in the log. After the outage, 6.5 MB of records went out at once in batches of 512 KiB, which shared the link and took over a second each. All were overdue after 250 ms, so the nodes sent 15-24 MB
in those seconds, on links with 1.8 MB/s to spare. The timer now grows with a batch's size. A node that had given relief also asked for shards again, since it lacked their count, and now does not while it has 70% of its share of the load.

| Six nodes on links of 1.3 times the demand | Recovery from the outage (limit 31.7 s) | From the double load (limit 48.3 s) |
|---|---|---|
| Before, seed 30 in four builds or variants, two with a first form of the rule for relief | 24, 31, 33 and over 32 s | 17-23 s |
| With both changes: seed 30 in both variants, and seeds 29 and 31-33 forced to that cluster | 0, 0, 0, 5, 11.5 and 0 s | 12.5-22.5 s |

Starting no snapshot while others wait for the link had no clear effect in three runs of seed 30, and was dropped. With a threshold of 85% for the load, seed 29 moved seven shards after its last recovery.

## Drift

At the standard load, three nodes moved 31-38 shards in five of six runs of 20 s. The three busiest databases have 12% of a node's load each, and change every 200 s. So a node's load has a
standard deviation of 13% of the mean, or 16% among many nodes, and the tolerance was 19%.

| Option | Result |
|---|---|
| A longer average | Not built. A database stays busy for longer than a joining node may wait |
| A tolerance of 50% for all | Not built. A joining node would stop at half of its share |
| 50% for a node that has its share of the shards, and 15% for one that has not | Chosen. None of 200 random placements of that load on three nodes moves a shard, and a run of 110 s on real processes moved none |

A node with 1.4 times its share may then have a full link. So saturation, which evens out loads within 8%, now also starts when a node's delay is mostly three times a peer's. That signal is ignored for as long as the node
recovers from its own moves. Without that, a returning node gave back the shards whose downloads had delayed it.

Written bytes count as a request for each 16 KiB. A smaller unit would make one import of 10 MB look like 15% of a node's load for seconds.

## A dominant shard

The fair share of the other nodes omitted the *whole* cost of a node with a dominant shard. Equal peers were then exactly at their share, and noise decided whether one asked for that node's other shards.
In 1 of 60 seeds of `dominant-database` none did for 28 s. The share now omits only the dominant shard, and no seed of 60 fails.

## A step in the load

One of three standard runs still moved 11 shards. The nodes' logs of a shorter run showed a likely cause: 37 shards moved for load in the first two seconds of the set-up, with loads such as 399 against 0, and 2,149 against 267. Each node samples its load twice a second at its own moment,
so a step in an even load looks like an imbalance. The counts were then 375, 344 and 305, and 31 shards moved back 20 s later, when that load had decayed.

While all counts are even, an imbalance must now outlast the age at which a member's figures stop being recent, 2 s. `load-step` first had 32 shards at three times the rate, and was then given 128. The first form is back as `load-step-on-few-shards`, and passed 16 of 16 seeds. In `load-step`, 5 of 8 seeds move a shard without that, and none of 30 with it. One standard run of 60 s on real processes then moved none for load, in its set-up either.

| Version | Observation |
|---|---|
| The time of the average, 5 s | `uneven-commit-sizes` missed its limit |
| 2 s from the last balanced round | That can be a round before the imbalance. 1 of 30 seeds moved a shard |

A node that sees old figures of members that it does not watch may see an imbalance all the time, and then acts at once, as before. That probably moved one shard among six nodes.
