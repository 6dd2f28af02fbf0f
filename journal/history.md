# A history of every commit

## Problem

A `DELETE FROM users` was final, and so was a deleted database. Segments omitted the records that a snapshot already had, manifests were overwritten, and packs were deleted with the last manifest that named them.
The history had to be exact to the commit, upload nothing twice, add nothing to the commit path, and leave takeovers and collection independent of its length: 86,400 segments and 2,160 snapshots of each shard a day.

## What is kept

| Option | Verdict |
|---|---|
| Copy segments and occasional bases to another prefix | Collection would not change, but every record is uploaded a third time. Not built |
| Keep a base every ten minutes | Saves most old packs. By calculation a database with 100 commits a second then replays 60,000 records and 240 MB, where the aim is 1 s. Not built |
| **Keep every snapshot's base, and delay all deletions** | Chosen. A restore replays at most one snapshot period, at any age. It costs the storage of all packs, about one byte per payload byte beside the segments' one |

A snapshot stores a *step* beside its layers: the manifest that it replaces, and the logs with the records up to its own checkpoint. As an object of its own, it raised the standard load from 0.246 to 0.253 store writes per commit.
It now follows the layers in their pack, where it counts as garbage. Its effect on rewrites was not measured.

A step cannot name its sections, because a snapshot may precede the segment with its records by eight seconds, and waiting would delay the release of memory. So each log has a history of its own:
every 16 periods, checkpointed segments move from the node record to a list, with the last sequence number of each shard so far. The node record and the seal did not change.

## Finding a time

| Option | Verdict |
|---|---|
| Keys that sort by time, and a listing | Directory buckets do not sort, and a fenced owner's step would be listed too |
| Dense numbers and a binary search | A fenced owner and its successor would write different steps under one key |
| **A skip list in the manifest** | Chosen. Each step has the index that preceded it, so the tree costs no further object. With 16 to a level, 5,000 steps need at most 48 references and four reads |

The compare-and-swap of the manifest decides which step counts. The lists of a log use the same index. Its references cannot hold a sequence number for each shard, so a search reads one level's lists at once.

## Who deletes a pack

A pack that has left its owner's `PackSet` is in no later manifest or record. So a step lists that set, and its expiry deletes what the next step lacks. The manifests' own lists would not do:
a large commit can name a pack that a compaction has dropped from the manifest meanwhile.

A sweep cannot tell a retained pack from an orphan without reading every step. It need not: both are dead from now on, so it adds both to the next step. It runs once in a retention, which costs a constant for each pack.
The price is that a pack whose deletion was lost stays up to twice as long. A live log no longer lists its segments and blobs at all, and retires discarded blobs with the next list.

Expiry trusts the wall clock. A guard against jumps was not built, because S3 refuses the signatures of a clock that is 15 minutes off.

| Mutation | Seeds of 100 that fail in `restores-under-faults` |
|---|---|
| `omit-checkpointed-records` | 59 |
| `delete-sealed-history` | 63 |
| `delete-retained-packs` | 87 |
| `sweep-retained-packs` | 34 |
| `expire-shared-packs` | 11 |

## Times

A record's time rounds up, so a commit that began in the same millisecond as a client's timestamp is excluded. A database's time is the running maximum, and a replay stops at its first later record, which gives a prefix whatever the clocks do.
A commit gets its time before its blob is uploaded, so its record can be in the next step. The first design therefore continued through the steps that end within 2 s of the time. That guess was wrong:
a step's own end time can be [seconds or minutes late](bugs/restore-omits-commits-during-snapshot.md).

| Option | Verdict |
|---|---|
| Read the end time at the cut | Repairs neither stored steps nor the effect of a wrong clock. Not built |
| Replay until any record of the shard is 2 s later | One record from a fast clock ends the replay of every database. Not built |
| Replay until the database's next record | An idle database would replay the rest of the history. Not built |
| **Search the bases by the database's last commit time** | Chosen. That time never decreases within a lineage, and the deletion events order the bases that lack the database. One step is replayed |

The search grows its distance eightfold and then bisects, so a busy database costs one further read. An unreadable base counts as later, so damage after the next commit does not fail a restore.

If a commit after the timestamp is followed by one before it, a clock was ahead at the first or behind at the second, and the records do not tell which. Finding such a pair would need all later records, so the owner
notes each reversal as it logs or replays it. The note is a hull for the whole shard, which only says which steps to scan: a database without such a pair is not refused.
That first refused ten minutes of right answers after a clock was ten minutes behind. The owner now omits the note if the store's `Date` shows that its own clock is the wrong one. A successor that replays such a commit cannot know that, and notes it.

## Restore in place

It is an export into an import, whose layers one `Replace` record commits under the engine's write lock. Naming the old layers would take milliseconds for any size, but a pack would then return to the `PackSet`, which breaks the rule above.

Closing the database's connections would race with requests that already have them. Instead the restored first page gets the next change counter and schema cookie, as in SQLite's backup, and open read transactions keep their snapshots.
That is why the page size cannot change.

The simulator found that a restore on the owner's own node could answer `TRANSFER_LOST` after its commit, if the shard moved before the database was described (1 of 1,000 seeds). The reply now comes from the lock that logs the record.

## Undelete

| The undeleted database gets | Verdict |
|---|---|
| Its old id | A stalled writer of the deleted database could commit on it, and its stored responses would return |
| A random id | Every token dies, and with it every deployment |
| **The next id of its lineage, the high 96 bits** | Chosen. Tokens and the history compare lineages, and everything else sees a new database |

Nodes cache refusals as final, so an undelete after another database has had the name revokes all tokens. Deletions are events in the manifest, and move to a step at 128, so a listing reads one object for each 128 and no catalog block.

## Measurements

Restores in place through HTTP, on two nodes with a debug build and the test store's standard latency, while the database took 100 updates of 4 KB a second. The machine's load average was 100 to 150, so these are upper bounds.

| Size | Restore to a time | Fork of the present state |
|---|---|---|
| 10 MB, at four ages of up to 40 s | 0.34, 0.46, 0.62 and 1.48 s | 0.60 s |
| 1 GB, at two ages | 8.7 and 9.6 s | 7.7 s |

`flotilla-load restores`, with a release build on four pinned cores beside the standard load, took 0.45-0.59 s for 10 MB at five ages of up to 45 s, and 4.5-5.4 s for 1 GB at three.
The other databases' p99 during those restores was 13.0 and 13.9 ms.

In the simulator's `long-history`, each of 50 exports from over 1,500 steps takes less than 1 s.

## Blobs of replaced log buckets

With three zones a blob is in two or three log buckets, and the history needs it for a day. After the loss and replacement of each bucket in turn, 3 of 3 seeds of `history-after-bucket-replacements` lacked a blob or waited for a dead bucket.

| Option | Verdict |
|---|---|
| Copy each blob to the main bucket when its segment retires | Needs no trigger, but downloads and uploads every large commit once more, on the links that commits use. Not built |
| Copy to the new log bucket | The node record names the old buckets, so each reader would need a second set. Not built |
| **Copy to the main bucket once a bucket of a sealed log is retired** | Chosen. It costs nothing until a replacement. A reader asks the main bucket before the retired buckets, which may never answer |

## Verification

`verify --history DURATION` reads each step, layer, segment and blob of that time once, and compares the records that it found with those that the steps name. That also finds the loss of a whole log, which no object refers to any more.
Replaying each step as a restore does would read each segment's index once for each shard. It needs the duration because the bucket does not record the retention, and an expired object looks like a lost one.
It does not read the layers that only a record names, such as those of an import that was deleted before the next snapshot.

## The checker's record

The first simulator check compared a restore with the same client's earlier exports, so a wrong export would have passed. Now `check_earlier_state` also reads restored and recovered copies of the checked workload's databases:
each must be a prefix of the list, with every entry that any client had received before the time, and with no write that was sent after it. The random fault tests on processes end with the same check.

Seed 11160 of `restores-under-faults`, which was overloaded for 200 s on an earlier build, passes, and seeds 10,000-12,999 had no such failure. That build is gone, so its cause cannot be proved. It was probably
[a restore's replaced version](bugs/restore-kept-its-old-version.md), which stayed in the write budget. On a later build in which exports no longer hid that leak, 7 of the seeds 11,100-11,299 got `OVERLOADED` for the client's whole 200 s, and none with its fix.
Seed 11160 itself has a budget of 1 MiB, and passed on both.
Seed 12670 failed because the scenario's client took a statement timeout after a long jump of the clock for a wrong answer. It now repeats that query.

## Text encoding

An open connection with temporary tables cannot follow a change of the encoding, and failed with status 500. A restore now refuses another encoding, like another page size.

## Limits

- A listing of deleted databases reads all of a shard's events for each page.
- A restore reads all records of its shard in the step, with their blobs, since only a whole record shows its database.
