# An independent check of release 0.5.0

A model that wrote none of the product listed the promises of the requirements and of the manual, old and new. It recorded clients' requests while nodes and zones failed, and checked the record against each promise.
**No run lost an acknowledged commit, ran a write twice, or gave a stale or wrong read.** The [findings](#findings) concern availability, usage totals and gaps in the archive.

The figures are of the release build of `9b0bc6ea`, unless they say otherwise. All checks ran side by side on 20 shared cores at load averages of 50 to 80, against the test store and far below the standard load.
So their times are no benchmark. The scripts share no code with the project's tests, and are not kept.

## Method

Each transaction appends its id to a hash chain in its database. The final chain is the commit order, and every state that any interface shows must be a prefix of it, within the bounds of real time.
Administrative calls are compared with a model. Each run ends with a kill of all nodes under load, two recoveries from the archive, a start with empty caches, and `verify` of the bucket, its history and the archive.

Five runs had 228,883 operations, with 101,800 acknowledged writes and 3,107 of unknown outcome. They used 3 to 6 nodes, two of them with three zones, and snapshot periods of 2 to 5 s.
Their 159 faults came up to three at a time: kills, drains, pauses, cuts from peers and stores, hangs of one kind of request, late writes, errors, throttling, slow links, outages, and 18 losses, pauses or isolations of a zone.
Fourteen runs on earlier builds had 452,446 more operations. They added two nodes, read leases, a retention of one minute, outages of two log buckets, and five lost zones in a row.

| Promise | Checked by | Violations |
|---|---|---|
| P1: an acknowledged commit survives, also the loss of a zone with its bucket | All writes; 4 destroyed and replaced buckets | 0 |
| P2: strict serializability | 112,458 reads, and the order of all writes | 0 |
| P3: a transaction or a request appears wholly or not at all | Four tables in each transaction, compared in every export | 0 |
| P4: a replaced owner writes and shows nothing | The same record, and 218 requests of many kinds to an isolated old owner | 0 |
| P5: no acknowledgment while the store is unreachable | 7 outages, with those of the failure rule's runs | 0 |
| No response shows a state that is not durable. A failed write has no effect, and none runs twice | All responses; 5,672 failed writes | 0 |
| An `Idempotency-Key` has one effect and one response | 24,776 keyed writes and 15,102 later repetitions | 0 |
| The rest of a lost transaction never autocommits | Clients that continue after errors, beside 18,576 committed transactions over HTTP and WebSocket | 0 |
| Creations, imports, forks, deletions, settings and revocations are commits | 28,748 comparisons with the model; 484 revocations and blocks beside running writes | 0 |
| The state at a time has each commit acknowledged before it, and none begun after it | 729 exports, mostly at the start or end of a write | 0 |
| A restore or an undelete gives that state, and no revoked token returns | 1,321 restores and 737 undeletes | 0 |
| A recovery is a prefix, and at most 10 s behind | 5 recoveries of the latest state, at most 4.5 s behind, and 5 at a time, each with 18 databases | 0; two reported a gap |
| A large transaction is atomic | 80 commits that rewrite a table of 31 MB and rebuild its index | 0 |
| A streamed cursor shows one snapshot, and is complete only at `step_end` | 262 complete and 60 interrupted cursors of 12 MB | 0 |
| A pull brings one durable state with every earlier commit | 7,239 pulls of the stock JavaScript clients of libSQL and Turso. A relay lost or truncated 751 messages, and 98 clients were killed around a pull | 0 |
| Usage totals never decrease, count no write twice, and lose nothing in a drain | 4,900 samples, and 210,091 comparisons on 50,000 mostly idle databases across drains and kills | 0 |
| A zone's databases serve again in 5 s | At most 1.7 s after its loss, 1.9 s after its pause and 3.1 s after its isolation | 0 |

**Can it fail?** Twenty mutations of a real record, such as a dropped commit, a stale read, a mixed cursor and a decreasing total, were each reported under the expected name.
The check of upgrades reported 882 violations once the old log was deleted. Its first mutation deleted nothing and passed, because it misread the listing.

## Earlier releases

Each release wrote three buckets until all its nodes were killed under load. The new nodes then checked every row, key, setting and token, wrote more, were killed, and checked again.
One bucket of each release got zones and an archive in the same step, and one had its first new nodes killed at once. **All nine opened whole.** Valid tokens worked, and revoked ones were refused.

| Release | Commits | Imports | Forks | Deletions | Tokens | Revocations | A repeated key of that release |
|---|---|---|---|---|---|---|---|
| 0.1.0 (`47d07a4`) | 16,915 | 724 | 399 | 456 | 1,294 | 406 | Gets 422, and does not run again |
| 0.3.0 (`657f34f`) | 14,509 | 563 | 377 | 351 | 1,031 | 363 | The same |
| 0.4.2 (`f581fed`) | 13,104 | 419 | 216 | 265 | 743 | 227 | Gets its first response |

The examples of 0.4.2's manual pass, on all six pages that its runner covers. Its acceptance test passes 19 of 20 lines: `PRAGMA writable_schema = 1` is now ignored instead of refused, by design.
The 31 scripts that reproduce 0.4.2's known bugs all pass, unchanged.

## The failure rule

147 steps ran on real processes, at 50 commits a second on 48 databases. Their 77,298 acknowledged writes had no violation. The times are the longest commit through another node.

| Fault | Steps | Result |
|---|---|---|
| Hangs, errors, delays, throttling, slow links or pauses that all nodes share, with the load on one node's databases | 63 | No node was fenced or drained |
| One kind of request hangs on one of three nodes | 19 | At most 1.3 s. A hang of requests that the node did not need had no consequence |
| A node is cut from its peers | 2 | At most 0.8 s |
| A node restarts while one kind of its requests hangs | 15 | It took no shard |
| With zones, a node loses one or two log buckets, the main bucket, or one method | 5 | At most 2.2 s |
| One of two nodes pauses for 0.55 to 6 s | 17 | At most 3.7 s. The healthy one was never fenced |
| A process stops again and again for 80 to 450 ms | 4 | Drained after 2 to 9 s |
| A node has a slow store or link | 3 | Drained after 1.1 s |
| 90% of one node's requests hang | 1 | **7.1 s** |

## Findings

| Finding | Now |
|---|---|
| With 30% of all nodes' requests hanging, a healthy node was drained in 2 of 3 runs. Its own probes ran one at a time, and its peers' overlapped | Fixed: none in 8 runs |
| Under the same hangs, the check of large uploads drained a healthy node for 4 s, in 1 of those 8 runs | Open |
| With equal links of 500 kB/s and a load far above them, the only busy node was fenced after 40 s | Open |
| A node on which most requests hang is found slow after a second, but its drain is slow too | Open |
| A process that stopped for 80 of each 100 ms was drained after 4 to over 12 s | Fixed: 2.1 s |
| A takeover waited without a timeout for the failed node's usage report | Fixed: 1.8 s with 1,024 shards |
| A read that one node repeats to another counts twice in the usage: 1,593 for 1,590 requests | Documented. The check under faults now bounds only the writes |
| The archiver logged an intact manifest as corrupt when a snapshot overtook it | Fixed |
| Takeovers still leave gaps in the archive, also without an outage of it. Two of ten recoveries exited with 4 for one shard, and one of them lacked 2 s of commits before its timestamp | Open. Seen with snapshot periods of 2 and 5 s; the default was not tried |

## Review by reading

| Code | Result |
|---|---|
| The `unsafe` blocks since `67a802f`: prefetches, the allocator's depot, AVX2 diffs, and the journal without page images | No defect |
| The scheduler's queues for each slot: lost wake-ups, lock order, leaked slots | No defect |
| HTTP/1.1 without hyper | No defect. 3,300 split or pipelined streams of 55 shapes, with conflicting lengths, chunking and HTTP/1.0, got the responses and writes of 0.4.2. No request inside a body ran |
| libSQL's trailer frame, usage reports, shared token checks of cursor fetches, a takeover's downloads in parts, repeated segments | No defect. A takeover now needs status 416 for a range beyond an object's end |
| The fault tests that changed since `65daeae3` | As strict or stricter. `hanging-large-downloads` now starts its hang after the join, and a second scenario before it. The tests of `REPLICA_BEHIND` went with that error |

## Not checked here

Latency and throughput, the simulator's seeds, memory limits, TLS, real stores, separate machines, SQL's agreement with SQLite, and the stock clients other than those two replicas.
