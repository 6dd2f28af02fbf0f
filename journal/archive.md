# The archive

## Problem

The loss of the main bucket was total. An asynchronous copy of it has manifests without their packs, and segments that a node record no longer lists.

## What is copied

| Option | Verdict |
|---|---|
| Mirror each log's segments and node record, and each claim | One write a second for each node. But a dead node's remainder needs a second mechanism, a recovery cannot tell in which of a day's segments an idle shard's records are, and expiry must compare all shards. Not built |
| A full copy for each day | Trivial expiry, and the whole data set uploaded daily. Not built |
| **For each shard, chunks of records and bases with their packs** | Chosen. A shard's sequence number is all that orders them, so ownership, zones and seals need no copy. It costs a write every 4 s for each busy shard: 256 a second for 1,024 shards, whatever the number of nodes |

Only durable records are archived, and those are the same for every owner. So a fenced owner's chunks are harmless, and the archive needs no fence. Records come from the segment writer, through a bounded buffer, and not from the commit path.
Whatever the buffer lacks, after a claim or an overflow, is read from the logs. What a snapshot has passed meanwhile becomes a gap, which the next base closes. Replaying a ten-minute outage from the history would take, by calculation, 500,000 reads on a node with 341 shards, while new commits wait.

Chunks do not wait for packs, or one import of 10 GB would hold up its shard's other databases for minutes. A recovery stops a single database at a record whose pack is missing, and still applies its revocations and its deletion.

The simulator found that a successor saw such a chunk, and reported the shard complete without the pack (1 of 200 seeds). A claim now copies the packs of its inherited records.

## Expiry

Each base lists the archived packs that its owner has stopped using. They are deleted once that base is the last one before the retention. So expiry reads only the archive, and an emptied main bucket cannot empty it.
A new owner lists the shard's packs once, in the background, which also finds what its predecessor left. It ignores packs of later epochs, since it may itself be replaced already.

## Recovery

| Option | Verdict |
|---|---|
| Write the records as sealed logs, and let nodes replay them | A cold start then needs the write budget of the whole old cluster, and collects a log for each shard |
| **Fold the records into layers in the command** | Chosen. It reads no page, since a diff can be stored as one. Nodes start on plain manifests |

The same fold, with its packs in memory, presents an archive as a bucket, so `verify`, `export` and `list` needed no code of their own.

A recovery at a time takes the revocations from the latest state. A database that was deleted since is not in that, so each base also has the deletions since the previous one. Without them, the recovery from a mass deletion revoked every token.

A recovered cluster reuses sequence numbers, so an archive has the random id of one main bucket. A copy of that bucket that is put back has the same id. An owner detects that only while the archive has a later manifest than its own.

## Checks

| Mutation | Seeds of 50 that fail in `archive-under-faults` |
|---|---|
| `archive-base-without-packs` | 50 |
| `expire-archived-packs` | 8 |
| `recover-revoked-tokens` | 31 |

## Measurements

One run, with a debug build on a machine whose load average was about 100, and test stores of the standard latency. Three nodes had 1,024 shards and 5,000 databases of 8 KB to 1.3 MB, and took about 490 commits a second.

| | |
|---|---|
| Lag under that load | 4.0-5.0 s |
| Lag after 1.9 GiB were written in 23 s | Up to 18.6 s |
| Age of the oldest lost commit, when the nodes and the main store were killed | 4.7 s |
| `flotilla restore`, for 1.9 GiB | 4.1 s |
| From the start of three nodes to a list of all databases | 1.0 s |

100,000 databases were not measured, nor the effect on the commit latency.

## A fork and its deleted parent

A recovery can apply a deletion whose preceding fork, in another shard, still lacks its packs. Omitting the deletions after the archive's complete time, and starting from the last base
without one, fixed the directed test but lost commits in seed 23 of `archive-under-faults`, so it was not kept. There the complete time had gone back from 30.3 s to 4.1 s after the nodes
were killed, perhaps by a late write of an old progress report. The earlier base then lay before a gap, and the omitted deletion had been followed by further records of that name.
A next attempt needs a complete time that never decreases, must apply a deletion as soon as its name has a later record, and must use the last base if the earlier one meets a gap.
