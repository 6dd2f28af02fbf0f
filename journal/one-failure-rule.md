# One failure rule

## Problem

Beside pings and the vote, five mechanisms judged a node: its own report of stalled writes, its report of four other kinds of hangs, a monitor of checkpoints and downloads,
the heartbeat's standstill, and a probe for the tie of two nodes. Each compared something on the suspect with something *else* on the watcher: a hanging log with a probe of
blobs, a busy log with an idle heartbeat. Each gap between the two was a bug, and each fix added a probe. Eight scenarios were expected failures: shared stalls fenced healthy
nodes, a node with a hanging log rejoined, and hanging blobs or downloads took 6-30 s. A requested snapshot hid its own hang, since the monitor timed the scheduler's snapshots and not their requests.

## Decision

Both sides perform **the same request at the same time**, and the suspect is impaired when the peers have 16 successes before it has one. With a shared fault the two sides are
exchangeable, whatever the fault selects and however the nodes are loaded. So a wrong decision has a probability of at most 2^-16 for a stall, and far less since failures raise the count.
`docs/membership.md` has the rule. A watcher without a majority uses the same count against a member's heartbeat.

The store's client reports progress by method and directory, so no caller can hide a request from it.

## Options

| Option | Result |
|---|---|
| Every node repeats all steps all the time, and publishes its count | Not built. A decision within 1 s needs about 20 checks a second of 12 steps, against 2 requests a second for an idle node |
| The watcher runs the comparison | The earlier design. It must guess what the suspect's requests do, and the suspect is reachable anyway, or the vote applies |
| The suspect runs it, on demand, for one step | Chosen. Peers keep no state |
| Consecutive successes of the peers | Not built. With 30% of the requests refused, 16 in a row have a probability of 0.3%, so a real cut would go undetected for minutes |
| Real traffic alone decides | Not built. A paced or large transfer is late without a fault, and a pack that hangs on every node would fence each owner in turn. Only the log is judged so, after 2.4 s |
| Hand over the shards for every step | A hand-over needs the log, and leaves requests waiting for their downloads. A fence ends them, and made the cancellation of replays unnecessary |

## What failed

| First version | Observation | Change |
|---|---|---|
| Probes of 64 KiB, as before | On a link of 270 KB/s the probes filled the link, and the node stayed impaired for good | 4 KiB. Larger ones follow only if larger requests stay overdue |
| Every probe had a timeout of 3 s | A node whose packs took 3-6 s never joined | The first probe of a check has 30 s |
| A node whose downloads hung was fenced at once | Writes that it could have forwarded got an unknown outcome | It first has 0.6 s to hand over its shards |
| One successful probe started the log's 2.4 s | In 1 of 400 seeds with repeated shared stalls, a log that had backed off was fenced | The end of a stall resets that time, and the log's backoff |
| A paced upload was overdue after 3 s | The real-process test of H3 never saw a full write budget, since the shards left first | 9 s at first, and now 1.5 s. The tests of H3 keep the shards on the node by sparing its probes, or by holding those of all nodes |
| Each overdue kind of upload was probed at once | On 270 KB/s three kinds filled the link, and the node was fenced | Other uploads are not probed while the log is |
| Probes of the size of an overdue request, up to 8 MiB | After a shared stall, every waiting request was overdue, and a seed on full links sent 30 such probes | The end of an outage restarts their time. Up to 2 MiB, and one at a time |
| A hang of large blobs fences the node | Its next incarnation passed the small probes of a join | It is drained until a large probe succeeds |
| A hang of large downloads fences the node | It was fenced 4-5 times a minute, for the same reason | The process keeps the size of each failed step, and its next incarnation probes with that. Large probes at every join would fill a slow link |
| A watcher voted by the silence of its earlier pings | Of two nodes, the one with the tie-breaker woke from a pause and fenced the other, in 31 of 31 independent trials | It pings the suspect during each poll |
| The strict health check failed after 4 rounds | With 60% of the PUTs reset, nodes failed it now and then | After an error it takes 3 s |

## One comparison for slow nodes too

The count covers `health.rs`, `slowness.rs`, `probe.rs`, `heartbeat.rs`, `watcher.rs`, `control/detector.rs` and `control/tally.rs`, without tests, and the tuned constants that have a name in them.

| Version | Lines | Constants |
|---|---|---|
| Six rules | 1,869 | |
| One rule for stalls, and rounds of their own for slow nodes | 1,446 | 22 |
| Silence counted in pings, and one score for slow nodes (not kept; it passed the same short scenarios) | 1,059 | 14 |
| The same tally for [slow nodes](slow-nodes.md) | 935 | 14 |

The crate's other files have 5 more lines than before. Numbers that remain inline: the weight 1/8 of a wake delay and its factor 3, two slow probes at a time, the factors of the probation,
and fractions or multiples of the constants. Two former constants, the sweep's delay and the longest recovery, are now twice `LONG_TIMEOUT`, and the rate of an inherited backlog is the pacer's.

| Version | Observation | Change |
|---|---|---|
| Silence is the time since the last reply, and a poll adds one ping | Of two nodes, one woke after 3 s, that ping failed at once (probably on a connection that had timed out), and it fenced the other, in 2 of 3 independent trials | Silence is the number of pings sent. In 17 independent pauses of 0.55-6 s, the healthy node was never fenced |
| A process remembers the sizes at which it has failed | A new process took shards once | Each join uploads and downloads 2 MiB in each kind of bucket. That takes about 50 ms. On links of 7 MB/s a join took 1.7 s |
| The log's backoff is reset only after a stall of the probes | With 20-40% of all nodes' requests hanging, a log had no success for 2.4 s, and its node was fenced in 2 of 6 seeds | Each successful probe resets it, once the log has stalled for 0.6 s |

A hang of only large downloads in one other directory, such as `segments`, now fences a node after each join. A path that loses large transfers does not select by directory.

## Costs

A join makes 18 requests, four of them of 2 MiB, and their deletion. A stall of one kind of request is now tolerated for about 1 s, as a stall of all kinds was, where it had 6 s.

## Real processes

`flotilla-load takeover --local 3 --link-rate 60MB --databases 4000 --fault all,hang --interval 3s`, one run on a mostly quiet machine. No commit failed through a survivor.

| Fault | Until the last database had committed (target 3 s) |
|---|---|
| Kill, the first fault | 1.4 s |
| Pause; cut from the store | **3.8 s; 4.6 s** |
| Hang of log uploads; of downloads of packs | **5.4 s; 4.2 s** |
| Hangs of the other kinds | 0.4-0.5 s, the time of the probes themselves |

The other databases' p99 was **57-280 ms** (target 25 ms). Each later fault came 3 s after a node had refilled, when the standbys were probably still cold: the times match those [without standbys](standbys.md).
That is not the whole cause. With 45 s between faults, on a machine with a load average of 60-80, the pause took **3.1 s** and the hang of the log **4.2 s**: the first database committed after 1.8 and 2.1 s, of which the seal took 0.9 and 0.6 s. In a smaller run on a saturated machine, the seal ended 2.2-3.1 s after a pause or a hang, and the remaining time was spent after it.

Other stores had three nodes, 30,000 databases of 10 KB, the standard 4,500 commits a second with imports for 60 s, a history of one minute, and a kill after 35 s. All processes shared 12 cores, and the stores' data was in memory.

| Store | Commit p99 in each 10 s | Failed, all on connections to the killed node | Longest commit through a survivor | Verified |
|---|---|---|---|---|
| SeaweedFS 4.18 | 8-15 ms | 19 | 0.8 s | 300,647 commits, and the bucket |
| Ceph 16.2.15, two OSDs | 26-48 ms | 110 | 2.3 s | 300,556 commits, and the bucket |

At `9b0bc6ea`, whose takeovers need status 416, SeaweedFS passed again: 300,638 commits, and at most 0.6 s through a survivor. Ceph was not repeated.

The SQL fuzzer ran for 30 minutes in three processes under AddressSanitizer, with SQLite's C code instrumented too, from the statements of the tests. Its 31,000 inputs found nothing, so the one exit without a panic remains unexplained.

## Partial faults

The rule ended a check at the node's first success, so a node that lost 90% of its requests passed it again and again. The rule is the same now, but each own success cancels one of the peers', and the check ends
when the node has more successes in a row than it has lost probes. A probe is lost if a later one has overtaken it. If the peers have lost any, the first success ends the check as before.
A new kind of verdict thus needs 16 losses of the node and none of its peers, which a shared fault gives once in 2^16 times.

| Share of the node's probes that hang | 10% | 20% | 30% | 50% | 90% |
|---|---|---|---|---|---|
| Checks that end in a verdict, by calculation | 0.0002% | 0.4% | 4% | 29% | 89% |

A request that still waits starts the next check 0.5 s later. Below 50%, hedges must hide the hangs, so [those of large transfers](bugs/partly-hanging-node.md) changed too.

| Option | Result |
|---|---|
| Each own success cancels four of the peers' | Not built. It finds only hangs above 75%, and a blob's hedges exceeded 5 s at 50% |
| Each cancels 1.25 | Not built. After an outage of 0.7 s, the check would last 56 more rounds, two losses from a verdict |
| Real successes end a check, as before | A busy node has one in every round. Only an attempt of over 250 ms now does, since it shows a queue in which the probes wait too |
| A node with any success first hands over its shards | A write took 3.1 s in 1 of 24 seeds, since the hand-over needs the log. Below a quarter of successes, the node is fenced at once |
| Late probes do not count at a join | `audited-moves` restarts nodes with slow downloads, and 8 seeds failed. Such a node joins, and is then drained without a fence |
| A measured link rate tells a burst from a cut | Not built. A node knows its rate only after it has filled the link. [The peers repeat its load](bugs/fence-of-an-overloaded-link.md) instead, so both sides stay exchangeable |
