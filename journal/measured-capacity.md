# Measured capacity

## Problem

Placement assumed that all nodes can carry the same load. [A starved node kept its shards](bugs/starved-node-kept-its-shards.md), an overloaded one refused beside idle peers, and each survivor of a zone's loss got an equal share of the orphans.

## Design

`docs/membership.md` has the rules. Admission's waits and refusals say *that* a node is at its limit. They cannot say how much room another one has, nor whether a node that has given its load away could take it again,
because its own relief ends them. So each node also publishes its used and idle cores, from `/proc/stat`.

| Option | Result |
|---|---|
| Add the wait of SQL jobs to the delay that starts a slow node's check | Not built. A tenant's load would drain each of its owners in turn, and a drained node passes the check, so its shards would return after every probation |
| A probe that computes for some time | Not built. It competes with the node's own threads, and needs all cores to say anything |
| Shares in proportion to the available cores | Not built. Forwarding costs a starved node as much as before, and cores differ in speed, so that share still overloads it |
| The owner publishes each shard's standby, chosen by the shards' loads | Not built. It would even out a zone's busiest shards too, but all nodes must have the same plan when the owner dies, and each change makes a standby cold |
| Relief by feedback, a drain for the extreme, and a broadcast weight of 1, 2 or 4 for orphans | Chosen |

Nothing reacts to its own effect: the capacity is measured before the first shard leaves, and holds for the whole relief. A new shard or a failed member restarts the evidence. And a shard that came as relief is not passed on,
since one that overloads any owner would otherwise go round.

Relief for a full link stays as it was. Its evidence and its remedy, equal loads, differ, and its seeds take minutes each. So this design removed no mechanism.

## What failed

| Version | Observation | Change |
|---|---|---|
| Further load costs as much as the mean | Peers at 63% seemed to lack the room for a starved node's load, which they later carried at 66-88%. It was drained only after 18 s, and refused until then | Two thirds of the mean. One core took 0.63 for a load of 1,200, and about 0.8 for 1,850 |
| Relief until both are equally utilized, and a return up to 75%, by the cluster's mean cost | In the simulator, a node with slow cores took 17 shards back within 4 s, and gave them away again | Relief ends at 75%. A return counts the node's own cost, and ends at 60% |
| A return from below 60% | Noise returned one shard in 4 of 16 seeds | From below 45%. With 100 requests a second, 1 of 24 seeds still measured too low a capacity, and took 6 shards back. The scenario has 250 |
| A receiver's room is that of its averages | When all six nodes were overloaded, they passed single shards round | A node that refuses has none |
| Idle cores are free | On virtual machines, a node had 1.2-1.9 idle cores while its host took 3-4, and its jobs started within 3 ms. Its log and checkpoints fell behind, and it refused 13,000 commits | Idle time is reduced by the stolen fraction, and 40% of that counts as busy |
| A peer is healthy with 75% of its processor | A tunnel took a third of each machine, so none was | Peers must have 35 points more than the starved node |
| Stolen time is enough for a drain | Four of 18 nodes were drained, three of them for hosts that were quiet again after 10-20 s. Two idled through a zone's loss, in which the others refused 28,000 commits | It causes only relief. A probation ends early when peers are overloaded |
| Cores that were idle during refusals are unusable for 10 minutes | Refusals outlast their cause. A node that had had a short overload published none of its 0.25 idle cores, and took no relief while two peers refused | Only the least idle cores since then count. This has only a unit test |
| The weight affects only the orphans | Balancing gave the node those shards a moment later | A lowered weight also limits balancing |

## Results

Three nodes of one core at half of it, and eight busy loops beside one: from 20 s on, 11,194 of 132,159 commits failed before, at a p99 of 1.9 s, and none with the first version, at 50 ms.
Three runs of a later build shared a saturated machine, on which the same load took up to half as much processor time again. Two failed no commit. In the third, the two peers then used 82-85% of their cores, and refused 1,590.
In a timed run, the node was drained 1.8 s after the loops began, its last shard had left after about 4.5 s, and none returned in the next 45 s. While a compiler left the peers no idle time, it kept its shards for 25 s, and refused nothing.
A production build of `e5085766`, beside other benchmarks, failed 5,031 commits: the peers used 88% of their cores, and the starved node kept a tenth of the shards on average.
On a quieter machine, `04b1b398` drained it fully, and still failed 4,537, again with a peer at 88%.

[The fleet](fleet.md#the-loss-of-a-zone-with-a-reserve-and-full-caches) has the loss of a zone on separate machines.

## Six nodes of one core

Two of six nodes and their log store were stopped, with 3,000 databases and a full cache of 320-384 MiB each. The machine's load average was 30-60, and a core's speed varied by half between runs, so the share of the capacity is not known.
At 2,000 commits a second each, the six refused a sixth. Each row is one run, of successive builds. Survivors that were starved as well left their peers no room, so that case has no result.

| Commits a second; cores before | The last first commit | Failed | p99 before; from 15 s on (ms) |
|---|---|---|---|
| 550; 0.61-0.75 | 3.9 s | 1,526, all in the first 8 s | 38-58; 45-653 |
| 900; 0.70-0.79 | 5.3 s | 29,485, until the end | 222-357; 235-1,045 |
| 1,000; 0.63-0.81, after admission had learned to spare bursts | 4.7 s, and 107 timeouts | 11,428 | 56-761; 351-3,110 |

So the target is missed there. A node of one core uses 0.6 of it at a quarter of its highest rate, for its batches and imports. And a takeover takes all that is left for 3-10 s: jobs waited 6-130 ms for the processor.
That is also what stands in the way of the other databases' p99 of 25 ms. They send two thirds of all commits, and the median of all was 67-1,500 ms in the second and third seconds.
Standbys now wait for 5 s on such a node, which was not measured by itself.

## Both limits in the simulator

Two scenarios put the skewed load of the limited links on the simulator's processors, and are expected to fail. Each job takes the same time there, five times that of a real commit, and tasks take none.

**`zone-loss-at-peak-load`.** Six nodes use 45% of their cores, with caches below their data. A zone is lost just as one survivor loses 40% of its core, so the four need 75% of what they have.
Two seeds pass without that survivor's loss. With it, one refused 22 commits, and in the other the longest took 5.8 s.

- That node gets an equal share of the orphans, and needs 112% of its core. Its first shard leaves after 5.6 s, since the evidence starts at the last claim.
- Databases take turns, so the busiest one has the whole backlog. It waits for seconds when the node is one second behind, and its queue then refuses.
- Other processes take what the node leaves, so its measured share is what it uses. In one seed, three reliefs lowered that to 0.44, and the node was drained as starved: a reaction to its own reaction.
  The waits that keep it going are 2 ms, which jobs of 2.5 ms reach far below saturation. So real nodes may stop sooner.

Counting the evidence twice or three times while other processes have a quarter of the processor was tried, and undone. All 6 seeds failed with each, with up to 1,332 refused commits, most of them until the end of the run.
Earlier relief alone therefore does not help. The next thing to try is a share that is measured only while the node's queue is long.

**`starved-node-at-peak-load`.** With cores of constant speed, the peers refused nothing at 85, 88 or 91% (2, 4 and 4 seeds). So that utilization alone is not the cause.
With speeds that vary by 30% in periods of 5 s, as a core's did between the real runs, all 4 seeds refused 48-619 of 54,000 commits, and the longest took 10 s. Each slow period adds only half a second of backlog, which again falls on the busiest database.
That the real refusals had this cause is a guess.
