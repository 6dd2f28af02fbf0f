# Cold databases after a takeover

## Problem

A successor replays in about a second, but then has no page. Each miss fetched 256 KiB under the write lock, so a database with 200
commits a second recovered only when most of it was downloaded.

## Dry runs

Writes that wait behind a miss run once on the latest version, and their connection is closed. So up to 32 fetch their pages at the same
time, in blocks of 32 KiB, and layer indexes are read without the rest of their block. This gives the bound that does not depend on a
database's size. It costs nothing without a miss. It was not measured apart from the smaller blocks.

## Standbys

The owner sends each shard's successor the list of its cached blocks after every snapshot. The same message warms the receiver of a move.
Successors are chosen by rendezvous hashing with equal shares. The earlier rule, the least utilized node in turn, would change up to half
of the standbys of three nodes when one shard moved.

Links of 60 MB/s. Each pair ran at the same time, with and without `--no-standbys`.

| Longest commit after a kill | With | Without |
|---|---|---|
| Three nodes after 120 s, 80% inserts, one machine | 2.2 s | 2.8 s |
| Three nodes after 150 s, 40% inserts, two virtual machines; two builds | 1.7; 1.5 s | 4.7; 3.7 s |
| The 2 GB database among six nodes at a third of the load; three builds | 1.6; 0.67; 1.3 s | 2.6; 1.6; 1.2 s |

| Cost in the first pair | With | Without |
|---|---|---|
| Downloaded bytes per payload byte | 0.82 | 0.02 |
| Store requests per commit, faults included | 0.56 | 0.45 |
| CPU per commit | 620 µs | 593 µs |
| Steady p99, on a busy machine | 22.1 ms | 22.7 ms |

Standbys are the default: without them, a kill among three nodes misses 3 s as soon as most commits are updates. Downloads use the idle
direction of the link.

A returning node at first spent half of its downloads on standbys, and took too long to get its own shards back. Standbys now get only what
moves leave, a receiver prefers the shards whose standby it is, and a giver keeps the blocks of a shard whose standby it may become.

## Restarts

A rolling restart of three nodes erased all caches within 35 s. Reloading 1.3 GB each takes over 20 s on 60 MB/s, so the p99 stayed near 30 ms for half a minute after it, and drains
reached their limit of 15 s. No pacing can fix that. Cached bytes were already checked against the manifest's hashes, so a drained node now saves the list of its blocks.

The list is in the cache file and not beside it, so the simulator's faulty disk covers it. Rendezvous hashing had to use the address: with a new incarnation id, one of 40 nodes would
get back a twentieth of its shards. While 0.2.0 runs in the same cluster, the two disagree on successors, and idle shards took 2.3-3.4 s to get an owner.

| Rolling restart after 100 s of load, two runs | p99 (ms) | p99 from 15 s after it |
|---|---|---|
| Before | 73; 89 | 28; 29 |
| Saved cache | 47; 67 | 27; 38 |
| With [paced moves](pacing.md#cancelled-downloads), one run | 34 | 22 |

Saving the list periodically would also help after a crash. It was not built, since slots are reused, and each stale entry would count as a disk error.

## Cold shards

Standbys download as much as snapshots upload: 2.3 GB for 495,000 commits of the standard load, in 20,000 requests, for 8-10% of a commit's processor time.

| Option | Result |
|---|---|
| No standby for a database that one request can load | Not built. Its cost as a standby in one snapshot period is at most about its size. So saving half of the downloads among three nodes leaves 140 MB to a takeover, over a second on limited links. The gaps would also split the remaining requests |
| Each successor leaves its smallest shards cold, up to 16 MiB | Chosen. That adds at most 0.3 s on 60 MB/s. By arithmetic, three nodes save about a tenth of the downloads, and 40 nearly all, since each successor has a fortieth of a node's data. Neither was measured |

With `--zone`, or on a bucket slower than 20 ms, no shard stays cold. Most of the remaining cost was the wake-up of the disk's thread for each block, which [batches](page-cache.md) have removed.

## The order of a working set

A working set was in the order of its databases' last commits, and only neighbors in that list shared a request. At 18,000 commits a second on two nodes, standbys sent 79,831 GETs of 29 KB for 4,790 packs.
The set is now sorted by pack and offset. That change was not timed alone. With the others of its time, the standard load's store requests fell from 0.43 to 0.36 for each commit.
