# Checkpoints

## Problem

A successor must replay whatever is not in snapshots, so that amount needs a bound, also when uploads are slow (hazard
H3). But snapshots cost store writes, of which the log leaves about 0.05 per commit, and old copies cost storage.

## Design

| Part | Choice | Why |
|---|---|---|
| Segments | Every 2 s, sorted by shard | A sealer reads at most about 700 slots, and a successor reads only its shards' ranges |
| Snapshots | Shards take turns, once in 40 s. All layers of a shard go into one pack | 0.02 writes per commit. A layer object for each database would cost 0.03 before manifests. Taking turns frees whole segments |
| Layers | For each 8 MB region, merged by size tier, at most 6 | A small write to a 1 GB database rewrites little |
| Packs | Rewritten when less than half is live | Bounds dead bytes |
| Backlog | Log records plus changed pages, at most 768 MiB. Snapshots run continuously above half | One number bounds both memory and replay |
| Back-pressure | A database may write while its own backlog is below the free bytes | The heaviest writers stop first, without any ranking |

## Throttled uploads

`flotilla-load takeover --local 3 --throttle-checkpoints 1MB` limits layer uploads to about a tenth of what the load
needs. The backlog is full after 50 s, and the kill comes at 100 s. All runs were in one 8-core VM.

| Version | Takeover |
|---|---|
| An inherited backlog counts like the node's own; throttled writes queue without a limit | Not complete after 120 s. 9 GB of memory, six false takeovers |
| An inherited backlog raises the limit; at most 1,024 writes wait, and further ones get 429 | 4.3 s, 2.6 GB |
| With the changes of [page-cache.md](page-cache.md) and [takeover.md](takeover.md) | 1.9 and 1.8 s |
| With the congestion rules below, five takeovers in one run | 1.4-2.2 s |

**Inherited backlog.** A survivor at its limit inherits half a limit more, and at 1 MB/s would accept no write for six
minutes. Leaving the inherited bytes out is not enough, because nothing is free then either. So they raise the limit by
1.5 times their size, and at most by 1.25 limits, which bounds a chain of takeovers at 2.25 limits. They are not charged
to their databases, or the busiest ones could not commit. They also do not start early snapshots, which would fetch
base pages in competition with the first commits.

**The queue.** Writes waited until the client's timeout, 1,500 more each second, and a takeover had to run those of
the dead node first. A timeout on the wait was rejected: no client retries, so it would fail a bulk load that rightly
waits for a long snapshot. A limit on the number of waiting writes only affects open-loop overload.

**Congestion collapse.** A second takeover in the same run never started. The test store had grown to 22 GB, and one
node had finished 94 snapshots in four minutes. Up to 24 snapshots ran at once, each upload was hedged every 2 s or
sooner, and at 1 MB/s all of them reached the 30 s request timeout. Hedges of large uploads now back off to 8 s, and only
3 snapshots run while an upload is overdue. The same run showed a shard that rebalancing had stopped, and whose last
snapshot was stuck in that queue: it was unavailable for minutes. A move is now abandoned if the snapshot before the
stop takes over 500 ms. Uploads that become slow in the 30 ms between the two can still prolong a pause.

## Stored bytes

In `flotilla-load soak --local 3`, stored bytes grew from 4.0 to 5.7 GB in the first 12 minutes, which looked like a
leak. It is the approach to a steady state: the set-up leaves full packs with one layer for each database, and the active
set takes 1,000 s to drift through all databases. Two 30-minute runs, on two VMs:

| A pack is rewritten below | 2 min | 10 min | 18 min | 30 min | Store writes per commit | Bytes uploaded per payload byte |
|---|---|---|---|---|---|---|
| 1/3 live | 4.0 GB | 5.4 GB | 6.1 GB | 6.3 GB | 0.232 | 2.73 |
| **1/2 live** | 3.9 GB | 5.1 GB | 5.5 GB | 5.6 GB | 0.242 | 2.79 |

Half saves 10% of the storage for 2% more upload. The second build also has other changes, and the difference in writes
per commit was not traced to either. The live layers, which the caches hold, are 3.8 GB in both.
