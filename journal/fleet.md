# The fleet

The system had run only with a few nodes on one machine. [earlier-figures.md](earlier-figures.md#forty-machines-on-one-bucket) has the machines and the final
figures. There was time for two 40-node fault runs, so the changes between them were measured together,
not one by one.

## Forty processes on one machine

All joined within 6 s and had 25-27 shards each, with 218 descriptors and 300 MB on the one inspected. Three
logged once that they could not reach most peers, at a load average above 100, and nobody was fenced.
Creating databases ran at 700 a second on the saturated machine, so it was stopped at 56,000 and left to
the separate machines. This step found nothing that they did not.

## A mistake in the rig

The first 10-node run had p99 82 ms, and 24% of store responses were late. The store's prefix was named
`cluster`, which the test store takes for a key class, so it placed every key by hash and forwarded most log
writes. With another prefix, 1-3% were late.

## What broke at 40 nodes

| Symptom | Cause | Change | Afterwards |
|---|---|---|---|
| During the set-up, two nodes made 4,500 and 7,000 hedges (others: about 400), sent twice the bytes, and had log uploads of over 5 s | On a saturated link every request is overdue, and each hedge saturates it more | At most 32 small operations and 8 MiB of large ones are hedged at once | Set-up 54 s to 33 s, together with a back-off for upload hedges |
| Sealing one node took 0.5-2.5 s, and up to three more nodes repeated it for 4.5 s | About 700 slots were read at once and hedged. After 700 ms the other watchers took the sealer for dead and did the same, from the same store process | 96 slots at once; wait up to 3 s more for a sealer that answers pings; segment period 2 s to 1 s | 0.3-0.6 s, one sealer; 1.3 s once |
| Fetching inherited segments took up to 1.7 s | All of a node's segments were in one store process, behind one tunnel, which no real store does | The test store places segments by hash. Latency is unchanged, and uploads now take a second hop | No clear gain: 0.01-2.5 s, with more data and among overlapping faults |
| Commits waited over 10 s in a rolling restart, and nodes were overloaded after a cold start | See [Balancing](balancing.md) | Four changes there | A cold start gives 19-35 shards each, instead of 174 or more on one node. The restart, now 3.7 s apart instead of 5 s, was no better |

Halving the segment period added 0.0003 writes per commit, because segments were already split by size.

The first fault run's final check reported about 50 violations for each generator, and more when repeated.
All 800 that were inspected were `STATEMENT_TIMEOUT`: the check scans the largest databases first, 1,920 at
once. So that run is verified only for 99.7% of its databases. The nodes now get a longer timeout for the
check, and the generator prints each violation at once. The second run's first pass then met the limit on
SQL memory instead, and its second pass was clean. The check should retry both errors.

## What did not improve

| Longest commit | First run, from 55 GB stored | Second run, from 185 GB |
|---|---|---|
| Kill | 8.4 s | 5.3 s |
| Pause | 5.9 s | 8.9 s |
| Cut from the store | 5.8 s | 6.6 s |
| Cut from the peers | 5.4 s | 6.4 s |
| Power loss | Over 10 s | Over 10 s |
| 13 killed | Over 10 s | Over 10 s |

A faster seal was not enough. After the power loss the seal took 0.3 s, and then one successor answered so
slowly for over 10 s that most peers tried relays to it. The likely cause is that cold pages, prefetches and
the inherited log fill a successor's link, in front of its own log uploads. That is not confirmed. The next
steps would be a limit on a node's fetched bytes in flight that follows its log latency, and spreading
orphans evenly instead of by rendezvous hashing, which gives some nodes three of 25 shards and most none or
one. With 13 dead, one watcher still sealed up to three logs at once.

The rolling restarts were badly designed: they started on a timer, not after the previous node had left.
Fewer moves at once made drains longer (14-41 s instead of 6-12 s), so up to 11 nodes were out. Drains do
not pass the taker's limit on concurrent moves, so several can fill one new node at once. That is the likely
reason why one reported itself unhealthy and was fenced 7 s after joining. Drains should use offers.

Steady p99 at 40 nodes was 105 ms in a 60 s run before these changes and 144 ms in 600 s after them. The
longer run uploads 4.2 bytes per payload byte instead of 3.2, as layers are merged, and forwards segments.

## Pacing bulk uploads

Guess: segments and packs go out in bursts of megabytes, and log uploads queue behind them in the tunnel.

- A segment period of 250 ms made p99 worse (33 to 44 ms on 3 nodes), but that run also had cold caches.
- With different rates on different nodes of one 40-node run, the median share of log uploads over 30 ms was
  12% unpaced, 7% at 100 MB/s and 3% at 50 MB/s, in an 8 s sample. But the two nodes that then throttled
  writes for a minute were both at 50 MB/s.
- On 3 nodes, alternately, p99 was 34 and 31 ms unpaced, and 28 ms twice at 100 MB/s.

It is `--bulk-upload-rate`, and off by default: the gain is modest, needs a slow link, and the right rate
depends on the load.

That flag has since been replaced: see [Congestion](congestion.md).

## The third 40-node run

Five runs on six nodes came first, at 4-9 core-hours each against 116 for this one. They found the causes in
[Congestion](congestion.md), [Balancing](balancing.md) and [Failure detection](failure-detection.md). Of the guesses
above, the saturated link and the uneven orphans were right. Nothing was specific to a power loss: on six nodes
its longest commit was 3.6 s, and that of a cut from the store 3.7 s.

Nodes had 6 vCPUs instead of 4, because with 4 the tunnel and the node used 55-75% before any fault. [earlier-figures.md](earlier-figures.md#forty-machines-on-one-bucket)
has the results. The backlog of a power loss cleared in 7 s instead of 26 s, and that of a destroyed machine in 4 s
instead of 17 s. A kill and the cuts did not clearly improve, and steady p99 was worse. No watcher completed more
than two of the 13 seals. The first sealer of one log never finished, and another took 6 s.

Mistakes in the rig:

- The generators' reports were too large to be copied with the other logs, and the machines were released before
  that was noticed. One generator's printed summary, the final checks, and the nodes' logs, metrics and probes
  remained. So the fault times are measured differently from the second run's.
- A set-up that began while the first node, of 1 vCPU, was still giving away its 1,024 shards failed with
  `STATEMENT_TIMEOUT`. So the only restart of all 40 ran without load. Wait for even shard counts first.
- A 3 s test of CPU steal did not predict which machines would have a slow link.
- The 10-node final check had reached 10% of the databases when its 95 s ended. Six nodes needed 40 s for all,
  with less data. The nodes were not restarted at the same moment, so one may have claimed most shards.

## Forty network namespaces

The whole list of faults then ran twice on one machine, with the changes of [Congestion](congestion.md). [earlier-figures.md](earlier-figures.md#forty-machines-on-one-bucket)
has the second run. The first had 9,000 commits a second, which saturated the machine, and its load ended before the
last restarts. Its longest commits were 1.3 s after the kill and the pause, 1.9 s after the cut from the store, and 5.3 s
after 13 kills. Neither run fenced a healthy node or lost a commit.

The false takeovers of the 1-vCPU machines did not reproduce. In a rolling restart of five nodes on 130 Mbit/s at 3,000
commits a second, the old build failed 9% of the commits and one drain timed out, but it fenced nobody. The new build
failed none, with a p99 of 3.9 s. So the longer grace period rests on those machines' logs and on the simulator.

## After the controllers were replaced

The released build had p99 144 and 791 ms in the runs above, with 0.2% refused in the second. Each run below had other
machines, so only the path floor makes them comparable. [earlier-figures.md](earlier-figures.md#forty-machines-on-one-bucket) has the last one.

| Build | Nodes | Steady commit p99 | Path floor p99 | Faults |
|---|---|---|---|---|
| `9ba900e` | 8 | 44 ms in 100 s | 38 ms | None injected |
| `2321718` | 40 | 50-85 ms in most 5 s windows of 115 s | 44 ms | Kill 2.0 s, pause 3.6 s, cut from the store 7.5 s. After 13 kills it never recovered: 11 million commits failed |
| `db0c603` | 40 | 109 ms in 600 s | 66 ms | Over 10 s after a kill. After 13 kills the median fell to 150 ms within 55 s, with 8% still failing |

What these runs found, and no run on one machine had:

- **Resident size reached 5 GB** while all accounts summed to 0.7 GB. The allocator kept the set-up's burst. It is now 1.9 GB.
- **Shedding fed itself.** Eleven of 40 nodes gave everything away, which raised the others to 2,300 commits a second and made
  more of them slow. After 13 kills about 20 nodes carried all load. Hence the floor on the weights.
- **Each receiver of a move read the giver's whole log**, 65 GB in 1.9 million requests, from one store machine. That machine
  ran out of descriptors for good, which is part of why the collapse lasted. Receivers now read their shard's byte ranges.
- **A store that was only slow** made the estimate of the link's capacity fall to 1-4 MB/s, which starved checkpoints.

Open, in the order in which I would look:

1. The last steady run is 43 ms above its floor, where the second was 6-40 ms above. Its nodes' log latency (p95) was 30-100 ms on
   half of the nodes, against 15-35 ms. Either the machines were worse, or the link scheduler's higher threshold after false
   queues lets checkpoints fill the tunnels. The bare PUTs share those tunnels, so our own uploads also raise the floor.
   Alternate the two builds on one set of machines.
2. The fault run began 45 s after the steady one, with the active set back at its first position, so with cold and by then large
   databases. It failed commits before any fault. Inject faults into a continuing run instead.
3. Drains take 5-17 s. Nothing limits a receiver's concurrent preparations, and each replays up to 40 s of a shard's records.
4. The build lacked `0116fe4`, and logged 32 failed preparations that this commit explains.
5. The final check did not finish. Its first pass was stopped after 7 minutes at about 64% of the databases, with four queries over the
   300 s timeout, cause unknown. In the second, one machine was lost, and 5-19 databases for each generator timed out or still waited.
   The generator does not close connections to a silent node while they have a request in progress.

Three of 100,000 simulator seeds (1013400, 1065407, 1099083, at `6e8293e`) end with a database that accepts no write for 45 s.
In all three, about a third of the write budget stays in use while the shards' backlogs hold under 4 KB, so no snapshot frees it
and a waiting commit is never admitted. Two or more have a budget of 64 KiB. What holds those bytes is not known. No promise was violated.

## With pacing by demand and standbys

Three runs took turns with 0.2.0 on one set of machines, with the faults injected into the continuing load. That settles
items 1, 2 and 5 above. On these machines 0.2.0 itself had a p99 of 63 ms and took 1.5 s after a kill, so most of its earlier figures (109 ms, over 10 s)
may have come from the machines, the longer run and the cold second run. The gain in p99 is a quarter, from one pair of runs, which is within what machines vary.

The first run's p99 was 132 ms, and 60 ms without its first 40 s, in which all standbys filled their caches. Their downloads now follow the demand.

Open:

1. After 13 kills the second run took 8.3 s and kept a slow tail, where the first took 4.0 s. The cause is not known. Slower standbys are the
   obvious difference.
2. CPU per commit is 15% higher than in 0.2.0, peak memory 0.4-0.8 GB higher, and an import a third slower. `--no-standbys` would show their share.
3. Six nodes still lower their weight, and moves are 1.2 a second.
4. No cut was injected, and no run lasted ten minutes.

## With paced moves and a cache that survives a restart

[earlier-figures.md](earlier-figures.md#forty-machines-on-one-bucket) has the last four of five runs on one set of machines. The first, at `9915cc2`, had a p99 of 77 ms (bare PUT 32 ms), 2.5 moves a second, 2.5 s after
13 kills, and drains of 4.8-5.4 s. Its single kill hit a node that had shed all shards. The 8.3 s after 13 kills did not recur in three runs. Since then, a replay no longer
stops all prefetches, and cancelled prefetches no longer delay others ([pacing.md](pacing.md#cancelled-downloads)), but no run shows that either was the cause.

The two releases' p99 do not differ here. The nodes that shed had 4 to 12 times their peers' delays, and often shared a store machine. So a higher threshold
would meet the target for moves only by keeping load on slow nodes. A drain spent 2 s on warming and 1.5 s in the process's exit, which takes 0.3 s on the 32-core machine.
With 1 s of warming, four of six drains took under 5 s.

The runs were meant to alternate, but two set-ups of the new build failed, and an old build ran meanwhile. The set-up is closed-loop, so its large requests gather
on the slowest node. One reached 3.6 GB, and discarded responses of 5-35 KB to executed writes, as memory pressure then made it do. Ordinary responses now ignore that pressure, and the next two set-ups passed.
What held that memory was not measured; requests that 39 peers had forwarded are the likely holder.

## The loss of a zone on the smallest cluster

**Question.** Is a zone's loss served again in 5 s when a third of the real machines and a log store vanish at once, at 60,000 commits a second on 400,000 databases?
One machine is saturated by that load alone, and a killed process refuses connections, which a vanished machine does not. Forty nodes left half of their cores idle, so the first size to try is 15 nodes of 8 cores.

**First run**, `65daeae3`: 15 nodes, three machines for each log store, eight for the main store and eight generators. They carried the load with half of the nodes' cores idle, at a p50 of 41 ms and a p99 of 286 ms, and no failure.
A first attempt had pointed all nodes at one process of each store, which ran out of memory. After 64 s, all traffic of five nodes and their log store was dropped.

- Three of the five logs were sealed within 2.8 s, and the last after 4.8 s.
- At that moment one survivor lost 5 of its 8 cores to its host. Its log then took 2-3 s against its peers' 30-100 ms, **and it kept its shards**. Its write budget filled, and 7% of all commits failed until the run ended 45 s later.
  It was also the first sealer of the two late logs.
- The other nine survivors had a third of their cores idle.

**Second run**, on other machines, with [the one comparison for stalled and slow nodes](one-failure-rule.md). The steady p50 was 20 ms, and the p99 38-68 ms in each 5 s.

- The failures were confirmed after 0.9 s, and the logs sealed after 2.5-3.3 s. Nine survivors served their new databases after 2.8 s at first, and eight of them 90% after 4.0-4.7 s.
- Again one survivor lost cores as soon as it needed more, 2.7 of 8. It was drained after 8.5 s, and the cluster's p99 was back under 0.2 s after 12 s. Until then it refused about 23,000 commits to its busiest databases.
- One node sealed four of the five logs, in 1.8-2.4 s, where single seals had taken 0.8-1.8 s. Its delay of 60 ms for each running seal is shorter than the 130 ms by which the other watchers noticed later.
  A longer delay would gain at most 0.7 s here, and cost a small cluster as much as it waits, so it was not changed.

**Third run**, `9b0bc6ea`, is in [the manual](../docs/performance.md#separate-machines). Five of its ten survivors lost 1.1-3.3 cores to their hosts before the fault, and two had under two idle cores. The nodes' logs were packed too early, so its failures have no phases.

**Answer: no.** On these machines the last databases needed 10-12 s, and in the first run more. Survivors with their cores needed 4-5 s. Fifteen nodes carry the load, but the ten that remain have no reserve for a host that starves one, which happened in all three runs.
Forty nodes had needed over 7 s, too. No smaller cluster was tried.

## The loss of a zone, with a reserve and full caches

**Question.** With [placement by measured capacity](measured-capacity.md), does every database commit within 5 s of a zone's silence, without a failed commit through a survivor, at 60,000 commits a second on 400,000 databases
whose pages exceed the caches? And how does 0.5.0 do on the same machines? One machine is saturated by that load, and six local nodes of one core say little about the 0.6 GB that each lost node leaves to replay.

**Size.** Fifteen nodes of 8 cores used half of them, so ten survivors would use 67-75%. But their hosts took 1-3 cores of half of them, which makes that over 90%. Eighteen are the next size with three equal zones.

**Rig.** Eighteen nodes of 8 cores with `--disk-cache 2GiB`, against 2.3 GB of pages each at the start, and a history of one minute. Eight machines were the main store (40-60 ms), three each log store, and eight the generators.
After 65 s, all traffic of six nodes and their log store was dropped. Six runs took turns on one set of machines, for 170 core-hours. Before the loss, most nodes had 4-5 idle cores, and afterwards 2.5-4.
The hosts took up to 4 cores of single nodes for 10-20 s at a time, differently in each run, which matters as much as the builds. In the run of 0.5.0, seven generators had started 16 s earlier.

The phases, in seconds from the last response of a lost node. *First commits* are those of the 3,500-4,400 databases that had a request in the first 0.6 s, and waited. Failures are those through survivors.

| Run, in order | Failures confirmed | Logs sealed | First commits: 50%, 90%, last | Failed | p99 before; at 15-25, 25-35 and 35-45 s (ms) |
|---|---|---|---|---|---|
| Measured capacity, blind to the hosts | 0.6-1.1 | 1.6-3.5 | 3.3, 5.0, 8.0 | 13,400 | 152; 1,040, 144, 107 |
| **0.5.0** | 0.7-1.1 | 2.1-4.8 | 3.7, 6.3, 9.8, and 18 failed | 28,500, of which 2,560 timeouts | 179; 5,600, then less load |
| A busy host drains its node; minimum rate of twice the demand | 0.6-1.1 | 1.5-3.8 | 4.6, 8.1, 10.4, and 47 failed | 28,200, of which 570 timeouts | 402; 357, 1,126, 1,319 |
| A busy host causes only relief; 480 GETs, six times the demand | 0.8-1.1 | 1.7-2.0 | 3.0, 4.1, 6.1 | 5,900 | 97; 99, 73, 182 |
| The same with the earlier 160 GETs and 32 MB/s | 0.8-0.9 | 1.6-3.5 | 3.3, 5.6, 8.3 | **0** | 66; 93, 402, 236 |
| **The same with 480 GETs and twice the demand (kept)** | 0.8-0.9 | 1.6-2.3 | 3.1, 4.6, 7.5, and 2 failed | 15,300 | 48; 75, 75, 81 |

The last three had one build with switches, which also had later work on admission and misses. Lost nodes that had been drained were sealed later, which delayed nothing. The final checks of the first and the last run, on empty caches, found all 7.0 and 6.7 million acknowledged commits.

**Answer: not yet.** Half of the databases commit after 3.1 s, 90% within the 5 s, and the last after 7.5 s. From 15 s on nothing fails, and the p99 is 1.6 times its earlier value. The least time is about 2.5 s: 0.8 to detect, 0.7 to seal, and then
a claim, a replay and a few misses of 60 ms each. What stands in the way:

- **Cold successors.** A full cache leaves a standby 300-550 MB. So each successor made about 10,000 fetches in the 4-6 s after its claims, which took 30-150 ms longer than unloaded ones. With 160 GETs they levelled off at 2,400-2,800 a second,
  which is 160 in 60 ms, and with 480 they peaked at 3,600-4,000. Six times the demand was better still, but only twice is a rate that a node's link is known to have.
- **One watcher seals several logs** in most runs. Three took 2.0-2.7 s at 32 MB/s, and 1.1-1.5 s at twice the demand, against 0.7-1.1 s for one.
- **The write budget of a survivor whose host takes 2 cores.** Every refusal that was inspected in the runs of the new builds said that checkpoints were behind. A node's backlog is 450-470 of 805 MB before the loss, and it inherits 200 MB.
  In the last run, that one node had the highest load, 6,800, and refused 15,300 commits in the first 15 s. Its shards began to leave after 5.5 s, but a move waits for its receiver's cache. Orphans are divided by idle cores, not by the shards' loads or the free budget.
- **The other databases' p99 during the takeover** was not separated here. The median of all commits was 21-53 ms in those seconds, against 20 ms, and the steady p99 through these tunnels is already twice the target of 25 ms.
