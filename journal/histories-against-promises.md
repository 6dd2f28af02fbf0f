# Clients' records against the promises

An independent model tester recorded six histories on real processes with the test store: 297,000 operations and 178 rounds of up to three concurrent faults, on three or four nodes.
Four ran at `6ddd754` and two at `7d38ee9`. One of each was a rolling upgrade from 0.3.0. The faults were kills, drains, pauses, old and empty disks, cuts from peers and the store, outages,
throttling, slow links and late writes. One history also had a read lease, damaged objects and caches, and a node on a copy of the bucket. No acknowledged commit was lost or applied twice.

| Promise | Result |
|---|---|
| An acknowledged commit survives failures of nodes and the loss of all disks | Held |
| Commits have one order in real time, and reads through any node are fresh, also with a lease | Held. An export from the bucket once had durable, unacknowledged commits that a later read did not yet show |
| A request commits wholly, in order and at most once; a definite failure has no effect | Held |
| A replaced owner has no effect; nothing that is not durable is shown, or acknowledged in an outage | Held |
| A lost transaction or a failed `COMMIT` never autocommits the rest; a used baton runs nothing | Held, over HTTP, and for lost transactions over WebSocket too |
| A keyed write takes effect once | Held |
| Its repetition gets the first response | **Broke** in an upgrade, in a separate script: a node of 0.3.0 that was fenced and rejoined answered `IDEMPOTENCY_KEY_REUSED` |
| A keyed request in a transaction can be repeated | **Broke**: `BATON_REUSED` when the owner changed its kind of hash, after an upgrade, a restart or a partition. Owners of 0.3.0 also still give it |
| Snapshots of readers, counters of streams and `foreign_keys = OFF` are stable across moves | Held |
| Creation, deletion, import, fork, settings, listings and counters behave as commits | Held |
| Revocations, blocks, read-only tokens, other databases' tokens, size limits and the removal of a rate limit | Held |
| A cancelled statement stops those behind it on its WebSocket | Held |
| Exports, dumps and forks are complete and consistent; a failed dump keeps the earlier file | Held |
| Concurrent migrations apply each file once and in order | Held |
| A damaged object gives an error that names it; a damaged cache and a node on a copy change nothing; `verify` and `repair` report no false damage | Held, in one history |
| A takeover takes under 5 s; a drain exits with 0 | Held. The longest takeover after a single fault took 1.1 s with about 55 databases, and 1.7 s under the load below |
| A rolling upgrade keeps all data | Held |
| An outage or throttling replaces no node | Held |
| One side of an even partition stays | **Broke** once, directly after a stall of the store's reads: all four nodes were fenced and rejoined. Three attempts did not repeat it |
| No commit fails on limited links after a kill or in a rolling restart | Held, at 4/15 of the standard rate and of 60 MB/s or 35 MB/s |
| Commits wait through throttling and a stall of 8 s | At the share of 60 MB/s, nodes failed one commit in five stalls and none under throttling; with a timeout of 10 s, clients gave up on up to 29 (0.3.0: 31). **Broke** at the share of 35 MB/s on a saturated machine: two runs failed 28,463 and 39 commits, and 0.3.0 failed one |
| A lost upload is repeated in time | **Broke** in a separate script: with 250 ms of store latency, a full backlog and one shard, large writes failed after 30 s. On 0.3.0 they waited 9 s |
| Scale, commit latency, memory bounds, overload, slow nodes, garbage collection | Not checked |
| SQL features, stock clients, the shell, routing to the owner, proxies and deployment files | Not checked |
| Expiry of keys and tokens, clock steps, rotation of secrets, the audit log, repair of real losses, TLS to clients, other stores | Not checked |

The two rows on keyed requests ([page-hash-collision.md](bugs/page-hash-collision.md)) and the one on a lost upload were fixed afterwards, and their scripts pass.
So were [the partition](bugs/partition-after-a-stall.md) and [the stall](bugs/slow-node-after-a-stall.md), in part.

## Later histories

Two more testers recorded 1,170,007 operations with 780 faults at `b3f189e`, and 556,789 with 415 at `83d0255`. Four runs were rolling upgrades from 0.3.0. The second checker found all nine errors that were injected to test it.
Two further upgrades of the first tester had corrupt databases, a stale read and refused transactions that committed, all while older nodes ran with the triggers of their known bugs. It did not confirm that those nodes were the owners.

| Promise | Result |
|---|---|
| Durability, order, atomicity, freshness, fencing, outages, leases, definite failures, aborted transactions | Held in both |
| Admin requests, revocations, blocks, exports, forks, `verify`, drains, damaged caches, rolling upgrades | Held in both |
| Repetitions of keyed requests; streams across moves | Held in both records. **Broke** in scripts at `b3f189e`: [in upgrades](bugs/page-hash-collision.md), mostly fixed, and after [a late duplicate](bugs/late-duplicate-of-a-keyed-read.md), open |
| A takeover takes under 5 s | **Broke** in 1 of 137 at `b3f189e`, [fixed](bugs/takeover-after-a-stall.md). The longest of 43 at `83d0255` took 1.4 s |
| Stock clients that roll back after an error | Held in 63,565 operations with 108 faults at `83d0255`. **Broke** in scripts, for [Go's large scripts](bugs/hidden-rollback-in-scripts.md) and [Python's scripts](bugs/detached-script-regressions.md) |
| Scale, latency, most bounds on memory and overload, steps of the clock, other stores | Not checked |

After `83d0255`, the tie of two nodes, shedding after throttling, the drain's repair of manifests, R-Tree splits and two rules for scripts changed.
Another tester then recorded 442,582 operations at `a89dbd6`, one run a rolling upgrade, without a violation. One takeover between two nodes, after a pause and an isolation, took 5.9 s; repetitions took 4.0-5.2 s, and 4.4-4.9 s on 0.3.0.
Five buckets of each earlier release, written until a kill under load, opened whole with their tokens.

## Histories of 0.4.0 and 0.4.1

| Build | Record | Result |
|---|---|---|
| `c6187c9` | 13 runs, about 870,000 operations and 623 rounds of faults, with disk faults and an upgrade from 0.3.0 | No lost commit or wrong answer. Two runs with tiny caches had partly applied batches: one showed `STATEMENT_TIMEOUT`, and the other's clients had left. Retention of receipts and garbage collection held |
| `c6187c9` | Directed scripts | Takeover and health **broke** for [a stalled cache disk](bugs/stalled-cache-disk.md), [hanging downloads](bugs/hanging-downloads.md), [a restart during a cut](bugs/restart-during-a-cut.md) and [a suspended node](bugs/takeover-by-a-suspended-node.md) |
| `72b92c0` | 180,000 operations in rolling upgrades from 0.3.0 and 0.4.0, and about 400 full restarts | No lost commit. Twice, an export from the bucket had an unacknowledged commit that a later read lacked, as the manual allows |
| `b854515` | 218,938 operations and 219 faults, with disk faults, a read lease and an upgrade from 0.3.0 | No violation of durability, order, outcomes, keys, transactions, revocations, exports or drains. The longest of 15 takeovers took 1.4 s. A script **broke** the limit with [hanging reads of manifests](bugs/move-with-hanging-manifest-reads.md). Scale, latency, clocks, damage and TLS were not checked |
| `51d7c75` | 841,842 operations and 703 faults, with upgrades from 0.3.0 and 0.4.0, and over 60 stalls of the store for 8 s | No lost commit or wrong answer of a node. Those stalls fenced no node and failed no single-request commit, but [aborted contended transactions](bugs/contended-transaction-in-a-stall.md). **Broke:** a stall of only the log fenced nodes; [an export from the bucket](bugs/export-ahead-of-the-owner.md) was ahead of four reads; 2 of 198 takeovers took 5.2 and 6.1 s on a saturated machine. Scale, latency, clocks and TLS were not checked |
| `9a65dd3` | About 498,000 operations, with a permanent cut, nodes of 0.4.0, and killed receivers of moves | No lost commit. 18 reads were behind an export from the bucket. Eight takeovers took 5.3-5.4 s while a survivor's reads of manifests hung |
| `22c25c5` | 339,086 operations and 202 rounds of faults, with an upgrade from 0.3.0, and 118,109 writes behind a slow request | No violation of durability, order, outcomes, keys, transactions, revocations or drains. The longest of 32 takeovers took 1.4 s. Buckets of all four releases opened whole, with their tokens. Scripts **broke** [cold starts](bugs/cold-start-during-a-cut.md), [stalls of heartbeats](bugs/heartbeat-probe-prevented-takeover.md) and [garbage collection](bugs/late-log-probes.md). Scale, latency, repair and limits were not checked |

After `22c25c5`, only the recount of foreign keys in large Go scripts was undone.

## Histories of 0.4.1 and 0.4.2

An independent model tester recorded 1,746,365 operations and 1,812 faults in 36 runs of `31b2981`, with one to six nodes. Its checker reports the known loss of 0.3.0.

| Promise | Result |
|---|---|
| Durability, order, atomicity, freshness, fencing, outages of up to 60 s, leases, definite failures, aborted transactions, virtual tables | Held |
| Admin requests, revocations, blocks, exports, forks, `verify`, drains, damaged caches, nodes mixed with 0.4.0 | Held. One export from the bucket was [ahead of the owner](bugs/export-ahead-of-the-owner.md) |
| A repetition gets the first response | Held in the record. **Broke** in a script, [fixed](bugs/refused-repetition-of-a-keyed-script.md) |
| A takeover takes under 5 s | Held. The longest of 66 took 3.8 s |
| Scale, latency, slow nodes, limits, damaged objects, garbage collection, clock steps, external tokens, TLS, other stores | Not checked |

Another tester ran that harness on `ab09b00`: about 399,000 operations in six runs, three of them mixed with 0.4.1, had no violation.

A third recorded 381,870 operations and 626 faults in 15 runs of `099546d`, which has the product code of 0.4.2. Eight were mixed with 0.4.1, and the checker caught all ten injected errors.

| Promise | Result |
|---|---|
| Durability, order, atomicity, freshness, fencing, leases, definite failures, keyed repetitions, aborted transactions, admin requests, damaged caches, `verify` | Held |
| A takeover takes under 5 s | **Broke** for [a node that rejoins with a hanging log](bugs/rejoin-with-a-hanging-log.md). The other 32 held |
| A shared stall of logs or of heartbeats replaces no node | Held in 12 |
| Scale, latency, damaged objects, clock steps, long outages, stock clients, other stores | Not checked |

On that build, 100,000 simulator seeds from 7,000,000 passed. Buckets that each earlier release wrote until a kill under load opened whole with their tokens, and rolling upgrades from 0.3.0 and 0.4.1 lost nothing.
