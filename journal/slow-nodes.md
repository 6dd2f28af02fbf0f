# Slow nodes

## Problem

Slow-node control had 770 lines and about 20 constants: three windows of samples, a second set for outliers, percentile reports from peers, three
kinds of probes, six weights with a floor, and a capacity that peers remembered by address. [Placement](placement.md) describes it. Each of its exceptions
had been added for one seed, and two seeds still passed only by timing.

## Second design

It has the shape of [the failure rule](one-failure-rule.md): the suspect and its peers send **the same probe at the same time**, in rounds.
A slow node is suspended like an impaired one, so placement has no weights. `docs/membership.md` has the rule.

| Removed | What does its job |
|---|---|
| Windows, percentiles and reports | One current delay in each ping reply. It only starts a check |
| Three probes: of a peer's latency, of a receiver's link, and of a returning node's rate | One round with 64 KiB, also for a receiver and a return |
| The weights, their floor, and the steps of a return | The whole share returns, by the usual balancing. Of too many slow nodes, the last return at once |
| The capacity remembered for the next incarnation | A check before each join |
| Five lengths of slowness, and a margin from three delays | Three times a peer for 1 s, or 30 times for 5 s during a recovery |

Detection and health then had 1,323 lines without tests, against 1,745, and 21 tuned constants with a name, against 33 (two of them hold two values, and a few factors are inline). The aim of 935 lines and 14 constants is missed. The pings, the vote, the heartbeat
and the failure rule alone have 1,000 lines, and each of their branches has a scenario. The starved processor and the early suspicion have since added about 100 lines.

## What failed

All in the simulator, unless stated.

| Version | Observation | Change |
|---|---|---|
| A probe in each round, abandoned at its timeout | On 270 KB/s they filled the link, and the drained node was fenced in 3 of 4 seeds | One probe at a time. A round without one is slow |
| The log's latency and the ping as the trigger | A process that runs 10 ms in 50 was found after 4 s. The timer of 100 ms stayed in phase with it | The timer's lateness counts, and its interval is random |
| A comparison with one peer | With three slow nodes that peer was often slow too. Rounds took 600 ms, and a slow receiver passed | The first reply of up to three |
| Paced transfers are suspended, so no other excuse is needed | Socket buffers and a takeover's downloads outlast a second. Seed 30 on links of 1.3 times the demand drained five healthy nodes | A time of recovery |
| 60 s of recovery after any claim with records | One small move at the start hid a slow node for a minute, in 5 of 16 seeds | In proportion to the inherited bytes |
| A recovery in proportion to the share of refused requests | With few requests that share rises slowly: 1 of 8 seeds of `backlog-after-throttling` failed. The maximum over the peers would never end under light throttling | 60 s, which light throttling cannot renew without a gap |
| No rule for surges | Seed 30 drained a healthy node after the double load | A surge of commits and waiting writes start a recovery |
| No check during a recovery | A node whose link is so slow that its writes wait would never be drained | The second limit |
| Any slow sample during a surge starts a recovery | The start of a load hid a slow node for a minute in 3 of 12 seeds | Most of the last eight samples must be slow, and that recovery lasts 15 s |
| An idle log's last latency counts as the node's delay | With zones it gets no new sample, so on real processes a returned node never asked for shards | An idle log bucket reports the latency of its identity reads |
| The log's latency always counts in a round | On SeaweedFS, a joining node was found slow from two old heartbeats | Only while it has commits |
| A recovery excuses any delay | After the loss of a zone on 40 machines, two nodes with stolen processors had 4-10 times their peers' log latency, and their responses waited 200-290 ms for a core. They kept their shards, and commits failed for 37 s | A backlog fills only the link. So a node whose foreground pool wakes later than a peer commits has the strict limit, also for relief. This has run only in the simulator |
| The probes are blobs, and the first reply of any peer counts | A stall of all nodes' log uploads, or of half of all requests, drained the only busy node in 7 of 46 independent trials on real processes, and in 12 of 12 seeds | The probes are log objects, and a round is slow only if all fast peers succeed in time |
| Light throttling starts a recovery of 60 s | A node that slowed down just before the first refusals kept its shards for a minute, in 1 of 16 seeds | 30 s |

## Decision

The second design failed `slow-node-during-light-throttling` in 16 of 120 seeds, did not drain a process that stopped for 450 ms in every 500 ms, and on 15 machines
kept a survivor with a log latency of 2-3 s for 45 s after the loss of a zone. Its limit of 30 times a peer, and a check that any fast first round ended, explain that by reading.

A slow node is now judged by the tally of stalls: a peer has 16 probes before the node has one within three times the peer's delay. A probe's delay includes the node's
mean wait for a processor, so a stopped process has no lucky round. A possible backlog changes no limit. It only defers the check by 15 s, and spreads it over 3 s.
That removed the score, the second limit, the surges, the rule for light throttling and the watch of the foreground pool.

| Version | Observation | Change |
|---|---|---|
| All peers take turns | With three slow nodes, probes waited on slow peers, and detection took 3 s | The fastest watched peer |
| The limit is three times the peer's published delay, for both sides | By reading: on a slow link, 64 KiB take nearly that long on the peer too, which leaves no margin | The limit follows the peer's latest probe |
| Claims start no recovery, or only suspend the transfers | Seed 30 drained returning nodes, and then a receiver in a rolling restart | A recovery in proportion to the inherited bytes, as before |
| The peer's probes overlap without a limit | With 30% of all requests hanging, a healthy node was drained in 2 of 3 independent runs on real processes | Two at a time on both sides |
| The timer of 75-125 ms measures the wait for a processor | A process that ran 20 ms in 100 was drained after 4-12 s, against 1.9 s. By calculation, the timer is in phase with that period | Two timers that divide 100 ms at a random point |
| Only the first of those timers | Stops of 450 ms began after it had fired | Both count |
| A backlog only defers the check | After the loss and return of two of six nodes, seed 30 drained three healthy ones at a log latency of 0.5-1 s, in one build | In a recovery, a peer first uploads the node's bytes in flight. If that takes half of the node's delay, it is not slow |
| The deferral ends at a log latency of 0.6 s | Seed 30 drained a healthy node on a link of 7 MB/s | 1 s |

An independent model tester then repeated both findings on real processes, at a load average of 160-190. Seven runs of 110 s with 30-50% of all requests hanging
found no node slow and fenced none. In one, the check of large uploads drained a healthy node for 4 s. Stops of 80 ms in every 100 ms were drained after 2.1 and 2.2 s.

## Costs

- A node that can carry half a share has none or all. It is tried again after 30 s, 2, 8 and then every 32 minutes, and each trial costs the tail a few seconds.
- A round needs the process to run. On real processes, stops of 450 ms in every 500 ms were drained after 8.5 s, and of 500 ms in every 700 ms after 3.5 s.
- A node with more load than the peer suspends its paced transfers in a check. So a link that carries its log but not its checkpoints, and is fast for 64 KiB, is found only while the peer is busier and no write waits.
- Only the log pool's wait for a processor counts. A full foreground pool may be a tenant's load, which a drain would only move.
- A peer's throttling defers a node's check too, since [the node may not notice its own](bugs/unnoticed-throttling.md).
