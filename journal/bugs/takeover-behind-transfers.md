# A takeover waited behind a refill, and behind the transfers of tenants

**Found by** the takeover benchmark, in which a hang beside a refill took 5-6 s, and by a model reviewer of [an earlier fix](claim-behind-abandoned-fetches.md). A model developer then went through each queue that a claim, a seal, a heartbeat or a probe passes.

| Queue | Who waited for whom | Fix |
|---|---|---|
| The window of large downloads, 8 MiB | Replays and seals, for up to 30 s, behind the hanging read-ahead of one database | They skip it, since they have the takeover's window |
| The same | The first commits of the claimed databases | Databases take turns. A download leaves the window after 0.5 s, or longer on a full link, if other requests succeed meanwhile |
| The 480 permits for awaited GETs | The same | One database gets 160 |
| The window and the permits of awaited uploads | A seal's last segments, behind blobs and imports | They have a class of their own, with the same pace |
| The permits of awaited requests | A claim's watermark, its check of the node record, and a move's manifest | They use the class of recoveries |
| The lock of a shard's replica | A claim, for up to 16 s, behind a move's wait for its turn and its paced download | That step ends when the owner has failed |
| The link | Replays, beside the 32 MB/s of moves | Moves wait while the takeover's window is full |

Heartbeats and probes are sent without any permit, and node records and fences in classes that no tenant uses. A claim's wait for the write budget has its own limit, and is never displaced.
A replay shares no fetch of a catalog block with a request, since its shard serves none yet.

**Tests.** The scenarios `takeover-beside-abandoned-scans`, `takeover-beside-hanging-uploads` and `takeover-beside-refill` took over 5 s in 2, 4 and 4 of 4 seeds, and now pass in 24 each.

The simulator's `takeover --fault cut-store,hang-put-log --interval-seconds 3` has the benchmark's sequence. These are single runs of seed 0, with all changes together. Real processes were not measured again.

| Hang of the log beside a refill | Last claim | Last first commit | Pages downloaded | Bystander p99 |
|---|---|---|---|---|
| Before | 2.6 s | 2.9 s | 114 MB | 32 ms |
| Now | 1.9 s | 2.2 s | 60 MB | 24 ms |

**Not built.** Cancelling a fetch without a waiter: read-ahead never has one, and would be lost on a slow link. So the hanging fetches of three or more databases can still take all permits for 30 s. That delays cold reads, but no claim.

**Cost.** One database has at most 2,700 misses a second on a bucket that takes 60 ms.
