# An archive that proves its completeness

## Problem

Recoveries exited with 0 and lacked commits, or had corrupt databases. The archive inferred its end from listings, its continuity from manifest versions, and its states from wall clocks. `bugs/` has each case, and [archive.md](archive.md) the first design.

## What a report says

| Option | Verdict |
|---|---|
| One time that waits for packs and bases | The first design. After the loss of the main bucket it stands still, although chunks go on |
| One time that waits for nothing | Every drill and every `verify` during an import would exit with 4. Not built |
| **Two ends, each a record and a time: with and without the packs that records name** | Chosen. `list`, `verify` and the lag use the first. `restore` uses the second once that is 10 s ahead, and names the databases that lack a pack |

Neither waits for a later base. Both wait for one after a gap, since no recovery could reach their record before.

## Where a repair is recorded

| Option | Verdict |
|---|---|
| In the new owner's first base | Chunks would have to wait for its packs, and a snapshot can remove the lost records from the manifest first |
| In an object of its own | Its deletion would corrupt a recovery unnoticed |
| **In every chunk of an owner that knows it** | Chosen. A missing chunk is noticed. The owner repeats the last record, so that there is a chunk even without a new one |

## Catching up

The history has all records, so a gap is a choice. A background task could fill any gap, but its position would have to survive owners, and a ten-minute outage takes 500,000 reads on a full node.
So chunks stay in order, and an owner fills up to 160 s. A limit in steps failed with short snapshot periods, and one by age would fail after a stop of the cluster. So each step counts its duration, between 0.1 s and a snapshot period.

## Wrong guesses

- A base that is written after a time has the records up to that time. It need not: a new owner's first base has an old checkpoint. 8 of 150 seeds failed, and the replay now ends at the base's end of the chunks.
- Taking entries from the log would make chunks independent of the main bucket. A blob, a move and a takeover each still read it. 6 of 200 seeds failed even with the claim's records buffered, since one was a blob.
- A base that is listed and then missing is damaged. It has expired, if the complete time is older than the retention. That was 1 of 1,500 seeds.

With a retention of 2 or 8 s and no grace period, records expire before a stalled archive has them. `archive-under-faults` accepts a gap only there: 45 of about 4,500 recoveries to a time, in 1,500 seeds.

## The main bucket is lost just after a takeover

A claim keeps the last replayed records for the archive, which could otherwise read them only from the main bucket. The limit was 4 MiB a shard, which one busy database passes between two chunks.
It is now the spare half of the archive's buffer, and `main-bucket-loss-after-large-replay` failed without that. No budget counts these records during the replay, but they are at most the failed node's last 10 s.

Records that a snapshot has passed are not replayed. A snapshot starts a chunk at once, so those are unarchived only if the archive was stalled. The successor read them from the history, up to 5 s after its claim, and never finished if the main bucket was lost by then.

| Option | Verdict |
|---|---|
| Read the history at once | It shortens the window, and leaves it open |
| Skip the records, and archive the later ones | The busy databases, which have the skipped records, stay as they were |
| Postpone snapshots while the archive is stalled | Commits would wait for the archive at the write budget |
| Record the archive's position in the manifest, and read the history in the claim | A chunk is usually in flight when a manifest is written, so most takeovers would read the history, with five round trips and no shared index |
| **Record it in the node record, and keep the later segments there** | Chosen. The position is a second old, and the claim reads those sections beside its replay, through the same indexes |

The position also replaces the guess that the archive has all but the last 10 s. A log gives the records up after 160 groups of segments, or once its own buffer is full, since even their owner would then need the main bucket.
A claim waits at most 1 s for them. It reads nothing more unless the archive is behind a checkpoint. Without a history, the same records close the gaps that takeovers left there.

## A fork and its source

A recovery of the latest state could have a `DELETE` in a database, and lack the fork of it that was acknowledged before. Both are after the complete time, and `--timestamp` with that time is consistent. Shards are archived independently, so a fix must give something up.

| Option | Verdict |
|---|---|
| Recover to the complete time by default | Every database would lose 2-3 s more in every disaster, and a wrong clock would decide what is lost |
| The same only if a creation lacks its packs | An import in progress looks the same, and is more common. It misses a fork whose chunk is missing |
| Acknowledge a fork once it is archived | It needs a timeout for outages, after which the problem is back |
| Rebuild the fork's layers from its source, and check them by their hashes | It loses nothing, but the creation must name its source, and it misses a fork whose chunk is missing too |
| Archive a creation at once, and name a database whose creation lacks its packs | Built first. A small fork follows within a few requests instead of 4 s, which only narrows the problem |
| Hold back the source's chunks until the fork is archived | A lost pack would stop a whole shard |
| **Log a mark in the source's shard, and end the source there unless the reports have the fork** | Chosen |

The mark follows the fork's durable record, and precedes its acknowledgment. A restore from another database logs one too. So whatever a recovery omits began after a change that it lacks, and is after the complete time.

| Choice | Reason |
|---|---|
| The mark has the sequence number of the copy | Ending every source at a mark after the complete time needs none. But one stalled node holds that time back, and would then cost unrelated sources all later commits |
| The reports decide, and not the target's replay | Shards are recovered independently, also across attempts. A fork that is archived but not yet reported ends its source needlessly, for at most 2 s |
| A target's own earlier marks count | A restore into a database that ends before that restore is missing too |
| Marks are only in chunks, and a base waits for the chunks up to its checkpoint | The first plan was a list in the manifest, which needs a bound and an expiry. A snapshot already starts a chunk, so a base rarely waits |
| Only marks after the complete time count | After the loss of the main bucket, commits go on without the fork's packs. Ending the source would break the promise of 10 s, so the recovery exits with 4, names the fork, and prints a time that has its rows |

A mark inside a gap is lost with it. That takes the loss of the main bucket while the archive catches up after an outage of over 160 s.
A recovery of the latest state now reads the chunks since the last base before the complete time twice. A fork takes one more commit if the cluster has an archive, and otherwise one more read confirmation.

## Compatibility

0.5.0 wrote an archive under kills and drains. Eleven recoveries with each release gave equal files for all 16 databases. After an upgrade on the same archive, 21 further recoveries were exact and had no gap.
