# Bugs found by simulation

Each entry has the symptom, the cause, the fix, and what found it. Seeds are not listed: any change to
the code changes what a seed does. The first run of the simulator on the finished node failed 20 of
204 seeds, although the same code passed the standard workload on real processes.

## Lost data and wrong answers

| # | Symptom | Cause | Fix | Found by |
|---|---|---|---|---|
| 1 | Acknowledged commits lost, corrupt indexes, and a shard that could never be loaded again | The cache disk lost a write, so a slot still held an earlier layer. That layer's index had a valid checksum, and its pages matched its hashes. The node served the old pages, and logged changes on top of them | `LayerRef` has the hash of its index | Random faults, about 1 seed in 12: the disk fault "a write has no effect" |
| 2 | `SQLITE_NOTADB` on a healthy database | A connection wrote the first transaction, then read the durable snapshot, which was still empty. SQLite cached a zeroed page 1, but kept the change counter that it had last read. Back on the latest snapshot the counters matched, so it trusted that page | The page cache is dropped after an empty snapshot | Random faults, about 1 seed in 100: a read between a new database's first commit and its upload |
| 3 | A write with an `Idempotency-Key` ran twice | Receipts expired by wall clock alone, so one clock that was five minutes wrong expired a fresh one | A receipt expires only when the owner's monotonic clock agrees | Random faults, 1 seed in 200: the wall clock fault |
| 4 | A forwarded write ran twice | An owner drops the receipts of a sender that is frozen. A frozen node can still commit until it is sealed, and it skipped the check that the sender is live when it repeated a request on itself | The check applies to the node's own requests too | Reading the code, then the scenario `frozen-sender`, which failed on every seed |
| 5 | Status 404, which promises no effect, for a write that had committed | With an `Idempotency-Key`, the receipt is filed under the database's id. After a lost reply and a deletion, the repeated attempt could not find it. After a re-creation it would have run again | Such an attempt reports an unknown outcome | Reading the code, then the scenario `deletion-before-repeat` |

## Availability and misleading errors

| # | Symptom | Cause | Fix | Found by |
|---|---|---|---|---|
| 6 | A restarted node did not join for over a minute after all faults had ended | Requests that had waited for an outage or a clock jump became the store's "typical latency" (53 s). Joining, failure detection and log retries wait multiples of that | Samples are capped at 1 s, and the newest 16 bound the percentile | Random faults, 1 seed in 3,000: the recovery check |
| 7 | Status 500 `STORAGE_ERROR` after a store outage of 30 s | The timeout of a page fetch was reported like a damaged object | The request is repeated until its own timeout | The check that no client gets status 500, 1 seed in 1,000 |
| 8 | Status 500, "object is missing from the store", with nothing lost | A replaced owner fetched a layer that its successor had deleted. It did confirm its ownership before it reported that, but for the start of the request, which preceded the takeover | The confirmation is requested after the failure | The same check, 1 seed in 5,000 |
| 9 | "Cannot load a shard", with nothing lost | By the code, a node that is replaced between its claim and its replay finds the inherited segments collected | The same fix | The counter of claim errors, 1 seed in 30,000; that seed was not traced |

## Scale

| # | Symptom | Cause | Fix |
|---|---|---|---|
| 10 | 100 nodes needed 230 s to balance | The first node owns all shards. It made one offer per round, to a random peer, which often lacked only two shards | Up to 16 offers per round, weighted by what each peer lacks: 11 s |
| 11 | Peer requests grew with moved shards times members | Every claim was broadcast by itself | Announcements are batched, at most 2,000 messages a second per node |
| 12 | A restart of 300 nodes cost 14,000 peer requests per node; of 100 nodes, 1,400 | With half of the ring dead, the set of watched members grew without bound, and every watcher broadcast every seal | At most 48 watched members, and seals travel in announcements: 880 and 510 |

## Bugs in the simulator

- A log statement awaited the outside sealer in one of its arguments, so the fault ran in a replay but
  not in a run without logs. A scripted scenario failed in one mode and passed in the other. The
  determinism test now compares a logged replay with an unlogged run, and a test requires that the fault occurs.
- With no cache, a store latency of 40 ms and a request timeout of 1 s, `PRAGMA integrity_check` can
  never finish. That is a contradictory configuration, not a bug of the node. Short timeouts are now
  drawn only with a cache, and the final read-back uses default settings.
- `segment-during-stall` sometimes took a repeat of the previous write for the upload that it meant to
  let through, and so held every upload of its own write.
