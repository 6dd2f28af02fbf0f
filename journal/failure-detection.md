# Failure detection

## Problem

Detection is the largest part of a takeover. Safety does not depend on it, but a false takeover closes a node's
connections and empties its cache. It must tell a dead, paused or cut-off node from a store stall of 300 ms, a store
outage, and a watcher that is itself slow.

## Design

`docs/membership.md` has the rules, and [one-failure-rule.md](one-failure-rule.md) has replaced all that follows about a node's own health. A majority of the members confirms a failure, and the store only does when no majority answers.

| Option | Result |
|---|---|
| Five heartbeats a second, read by the watchers | The first design, below: six branches, a second protocol for isolated nodes, and 15 PUTs a second on three idle nodes |
| Fast heartbeats only while pings fail | Not built. A node cannot know that a new watcher is reading, and isolated nodes would still need their own protocol |
| A vote | Chosen. A dead node and an isolated one are the same case, and a refusal needs no wait |

| Simulator, 100 nodes, 6,554 shards | Before | After |
|---|---|---|
| Idle store requests per node per second | 8.1 | 5.7, of which 1 is a heartbeat |
| Takeover after a kill; a pause; a third killed | 0.48; 0.89; 1.6 s | 0.16; 0.67; 1.2 s |

The takeover times include a faster claim. On 24 and 40 virtual machines, a kill was confirmed after 0.1-0.2 s and a pause after
0.7-0.8 s. The cost is 1.7-3.6 s when half of the nodes or more fail at once.

| Wrong guess | Observation | Change |
|---|---|---|
| Heartbeats show how long a node's writes may stall | With one a second, a node whose link had just slowed down was fenced after 0.53 s | The latest log uploads count too |
| The highest of eight heartbeats is a fair 95th percentile | On 40 machines a cut from the store was reported after 2.7 s, the upper limit | The second highest |
| Then throttling raises the timeout enough | With 60% of the PUTs refused, a model node was impaired after 400 s | A refusal that is followed by a success gives the longest timeout for 30 s |

A stall of 3 s of all writes cannot be told from a cut, so credentials are renewed in the background instead.

## The first design

Three peers ping each node every 100 ms. A failed ping, or one that is 100 ms late, only starts a suspicion. The
watcher then reads the node's heartbeat in the store every 20 ms, and fences the node once it has stood still:

| Latest ping | Required silence, plus 2 store latencies | Why |
|---|---|---|
| Another incarnation answers | None | The process has restarted |
| Refused | 250 ms | No process listens. One heartbeat interval rules out a firewall |
| The node reports that it does not reach the store | 400 ms | It has missed two heartbeats already |
| No answer | 600 ms | Heartbeats are separate requests, 200 ms apart, so stalls of 300 ms leave gaps of at most 500 ms |
| Not refused, within 5 s of the watcher's own store failure | 3 s | Nodes recover from an outage at different times |

Silence counts only while the watcher's own heartbeats succeed and its polls are prompt. So an outage, or a paused
watcher, fences nobody. A node whose log makes no progress for 2 s stops its heartbeats.

A node that is cut from its peers but not from the store keeps its heartbeat, so no peer fences it. It notices that
nobody pings it, probes its peers in both directions, and seals its own log if it is on the smaller side.

A cut between two nodes leaves both on the larger side. After 400 ms without a reply, and a failed ping, the sender
relays its requests through a third node that does reach the target, until a direct ping succeeds.

### What was tried

| Version | Problem | Change |
|---|---|---|
| The first failed ping chose the required silence | In 6 of 8 kills the first ping met a reset, or a process that was still freeing its memory, so a kill took as long as a pause: 620 instead of 270 ms | Use the latest ping |
| 400 ms of silence after a refusal, polls every 40 ms | Over half of the 1 s target | 250 ms and 20 ms |
| Suspicion after the ping's timeout of 300 ms | The silence was counted from 350 ms after a pause | Suspicion after 100 ms. The required silence is unchanged |
| No relay | Requests between a cut pair waited for the request timeout of 60 s | Relay. Fencing one of the two was rejected: it costs a takeover, and the node could not rejoin while the cut lasts |

The gains of the first three are computed from the constants. Measured together, on the same VM, the first commit
after a kill came at 616 and 705 ms, of which 280 and 340 ms were sealing, claiming and replay.

Not changed: 600 ms for a silent node. It is also the longest freeze of a process that costs no takeover.

### False takeovers on separate machines

| Observation | Change | Scenario |
|---|---|---|
| A node that was receiving shards reported itself unhealthy | A log that advances counts as health, like a heartbeat | `late-heartbeats` |
| A successor with saturated vCPUs had a queue of 350 ms for 3 s, and then completed no upload for 0.9 s while its network worked. Why it stalled is unknown | 2.5 s of silence for a member that answered late in the last 5 s | `overloaded-node` |
| A node that was cut from its peers fenced one whose uploads took 500 ms, and which all others heard | 2.5 s once the heartbeat has advanced twice without an answer to a ping | `isolated-watcher` |

The cost is that a pause of an overloaded node is detected 1.9 s later. Afterwards, 40 nodes of 6 vCPUs had no false
takeover in any fault, and 10 had none in a rolling restart. Forty overloaded nodes of 1 vCPU had three in 270 s: two
reported that no write had succeeded, and one stopped answering. Tolerating that needs a silence above the 2 s target.
But a cut comes without warning, and a saturated link queues first. So a node whose last writes were late now reports
itself healthy for 2 s longer. `saturated-link` fenced it on 10 of 10 seeds before, and on none after.

### Known weakness

Pings are answered on the foreground pool and heartbeats are written on the log pool. In one run, throttled
snapshots let writes queue without a limit in an 8-core VM, each polling every 10 ms. Pings timed out while
heartbeats advanced, which looks like a partition, and nodes fenced themselves six times in two minutes. With the
queue bounded ([checkpoints.md](checkpoints.md)) the same run has no false takeover, but any other way to saturate
the foreground pool for over 400 ms can have the same effect.
