# The archive

[archive-completeness.md](archive-completeness.md) has replaced the rules below for gaps, reports and copies of the main bucket.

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

With a release build, one node on five pinned cores of a busy machine, and the standard load, each once:

| `flotilla-load` | Result |
|---|---|
| `standard`, 50 s, without a history, and with history and archive | Commit p99 13.31 and 13.22 ms, for 321 and 345 µs of CPU a commit |
| The same on links of 60 MB/s to each store | 18.37 and 18.43 ms; p99.9 25.4 and 27.1 ms |
| `bucket-loss`, with 20,000 databases of 2.0 GB and a retention of one minute | At most 6.0 s old. Restored after 3.3 s, and every database had answered after 6.0 s |

## A fork and its deleted parent

A recovery could apply a deletion whose preceding fork, in another shard, still lacked its packs.

| Option | Verdict |
|---|---|
| Recover to the complete time by default | Consistent across shards, but one import of 10 GB would cost every database minutes of commits. `--timestamp` does it |
| Omit the deletions after the complete time, starting from the last base without one | Lost commits in seed 23 of `archive-under-faults`: that base lay before a gap, and the name had later records |
| **Fold the latest state, and then add the databases that were deleted after the complete time** | Chosen. Each is replayed from the last base before its deletion, and only if its name is free. So it only adds, and a wrong complete time loses nothing |

A deletion that a base has passed is known only from the history, so this needs a retention above 0.

## A complete time that went backwards

In 4 of 100 seeds the complete time fell after the nodes were killed, in seed 23 from 30.7 s to 4.1 s. A delayed attempt at an old progress report had replaced the later ones. Reports are now conditional writes.

## Gaps that were none

A recovery to a time reported a gap unless it had seen a later record, which an idle shard may lack: its next record can be in a base before it is in a chunk, or be the first one lost to an outage.
Each base now says until when the chunks were complete. An owner that claims the shard during an outage does not know that, and the recovery still reports a gap.

## Gaps after a change of owner

A new owner writes its first chunk up to 5 s after its claim. If a snapshot came first, it skipped the inherited records, and a recovery to those seconds reported a gap. Until its first round has ended, it now walks back through the history
to the step that the chunks reach, and writes the records from there. It gives up after four steps, as after a long outage, since the new records wait meanwhile. Later rounds still skip: there the archive is slower than the commits.

## An emptied archive

A node notices that its report or the timeline is gone. Each shard then writes its chunks from the checkpoint on, lists its packs, and writes a base. Its complete time counts only from that round.
The deletion may still be in progress and take the new objects too, so the refill is repeated after 1, 2, 4 and more snapshot periods. `emptied-archive` deletes in a random order, over up to two minutes.

## Token generations

A generation was at least the Unix time in seconds, and several revocations in a second put it ahead of the clock. A revocation after a recovery could then reuse it. It now counts milliseconds, in 64 bits. The stored varint did not change.
