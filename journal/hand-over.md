# Hand-over without a checkpoint

## Problem

To give a shard away, its owner uploaded up to three snapshots. The node that most needs to give shards away has a slow
link, so it took a minute or more, and 2.5% of the commits set the p99 of 40 machines meanwhile.

## Design

- **The manifest names logs, not sections.** An inherited log is an incarnation, the shard's last sequence number in it,
  and the byte ranges of the records that may be in no segment. A reader finds the rest through the node record, whether the
  log is live or sealed. So a move and a takeover differ only in how the last sequence number is learned.
- **The receiver writes the manifest.** The first plan had the giver release the shard and the receiver claim it: two
  round trips in the pause, and an upload of the manifest, about 64 KB with 400 databases, through the slow link. A *grant*
  says "stopped for good in epoch E at record N". It never becomes false, so it needs no timeout, and the giver can use it
  too, to release the shard if the receiver is silent.
- **The giver keeps its segments** until it reads a manifest whose checkpoint has passed its last record. Collection of a
  sealed log already had that rule.
- **One task for each shard.** Tasks share a reader that reads the node record and each index once, and merges the
  ranges that are waiting for a permit. That replaced the three barriers of the grouped claim.
- **Slots are deleted one segment period late**, so that a reader with a recent node record finds them.

## The model

A breadth-first search over one shard, 3 nodes, 2 records and 4 manifest writes. Writes land at any later time or never, a
grant reaches any node any number of times, any node may be sealed, and a snapshot may be stored after its shard's stop.
With all rules, single ownership, references and recovery hold in 1,259,527 states.

| Rule removed | Violates | Steps | Simulator's mutation |
|---|---|---|---|
| The giver keeps its records | references | 8 | `delete-granted-records` |
| It keeps them after the receiver has lost the shard too | references | 14 | |
| The grant waits for the last record | references | 6 | `grant-before-durable` |
| The giver never serves again in that epoch | single owner | 7 | `serve-during-release` |
| A grant is valid for one epoch | single owner | 11 | `ignore-grant-epoch` |
| A claim keeps the logs already inherited | references | 12 | `drop-inherited-logs` |
| A sealed log is collected by checkpoints, not by ownership | references | 7 | |

## What went wrong

| Version | Evidence | Change |
|---|---|---|
| Receivers read whole slots, 96 at a time, and all unsegmented slots after a second move. A preparation had 3 s | 40 machines: 1.9 million slot reads with 65 GB, from the store machines that were slow already. Moves timed out and started again on other receivers. With 3 nodes, where 170 shards share each read, it had looked cheap | Batches are sorted by shard, and a grant names byte ranges. 16 reads and 4 cache blocks for each shard at once; 8 s |
| Three slow nodes moved shards to each other | Simulator: 5 of 8 seeds had not recovered in time, since each such move waited for its timeout | A move ends when its target's weight falls: 2 of 8 |
| The giver waited for a moment without open transactions | A busy shard has none, and a request that ends a transaction can be lost after that moment | New requests wait for ten log latencies while running ones end. Attempts back off |
| Snapshots stayed suspended between attempts | Simulator, 1 of 1,500 seeds: the awaited write needed a snapshot to get budget | They are suspended for one attempt |
| Segments shared the snapshots' upload queue | Packs throttled to 1 MB/s: segments stalled, a seal took 8.2 s with 468 MB of slot reads, and the survivors' writes paused for good | Segments have their own queue: 4 MB of slot reads, and commits continue |
| Replay shared one download queue with page fetches | 24 machines, 8 kills: 100-186 transfers waited on the nodes whose last claims took 5-8 s | Replay and each seal have a fair share. Not measured |
| A catch-up named only the slots after the receiver's last record | 24 machines: 32 preparations failed with a missing record or blob. The likely cause is a snapshot that ended during the move | Every step names all slots, and a preparation follows a changed manifest. Not repeated on machines |

### The 32 failed preparations

The logs have two groups, from two builds. In 26, the node with the missing record had started a move 0.4-7.1 s earlier,
which fits the two causes above. In the other 6, it had done so 33-83 s earlier. Those fit a build without the receiver's
timeout, in which a preparation could outlast a snapshot, but that build's commit is unknown. No claim failed in either.

Until then, the simulator noticed a deleted record only if a death followed. `audited-moves` replays every shard from the
bucket throughout, and counts failed preparations. It catches `delete-granted-records` in 10 of 10 seeds. With the
fix for a snapshot during a move reverted, preparations fail in 57 of 300 seeds; with the fix, in none of 4,300.

## Measurements

All ran on a machine with a load average of 35-150 on 32 cores, so only the counts are reliable.

| Change | Run | Before | After |
|---|---|---|---|
| Byte ranges, with the bounds on reads | `degraded-node --local 12 --scale 3`, 25 shards leave; one run each | 18.3 MB of slots read; p99 2,023 ms while recovering | 2.5 MB; 204 ms |
| Successors replay during the seal, and then also fetched pages | `takeover --local 3`, 4 cores a node; two runs each | 841 and 1,118 ms; `fetch` + `replay` 447 and 675 ms | 849 and 993 ms; 113 and 70 ms |

The second change moves work out of the claim, but its gain at the client is within the noise. Its page fetches were
removed, since they compete with the sealer for the failed node's part of the store. Lazy replay by database was not tried:
after the seal, replay took 1-2 ms in those runs.

A rolling restart of 3 nodes failed no commit; the longest drain took 4.0 s, and the longest commit 58-193 ms.

## Size

Removed: three kinds of release snapshot, the abandonment of a slow release, the second warming, the slow drain's own
timeout, the limit on concurrent moves and the grouped claim. `moves.rs` had 173 lines and 9 constants; with `replicas.rs` it
has about 370 and 10. The code that reads logs grew from about 300 lines to 700. The product did not get smaller here.
