# Cursors and exports across moves, and slow readers

**Problem.** A [streamed cursor](streaming-cursors.md) lives in a thread of its owner, so each drain cut it. Before streaming, a result of up to 32 MiB had survived.
A SQLite export broke in the same way once its status was sent, in 3 of 2,602 runs beside drains. And a reader of 5 to 10 KB a second lost its rows after 60 s, although it never paused.

## A cursor's move

| Option | Verdict |
|---|---|
| Run the query again at the next owner, on the same version from the history, and skip a prefix with the same hash | Not built. It would also survive a crash, but not `random()`, the time, a temporary table, a transaction's own writes, or a cluster without a history |
| Let the old owner go on after the move | Not built. Its packs are no longer its own to keep, and it exits within a minute, while a reader may take hours |
| Hand the rest of the result to the next owner | Not built. Each further move would copy it again, and that owner's crash would lose it |
| Always fetch the whole result to the reader's node | No. An endless query would fill the disk without any drain |
| Fetch it there once the owner stops accepting shards | Chosen. A cursor cannot outlast that node's connection anyway, and needs no owner afterwards but for the check of its token |

The signal is the owner's phase, which every node already knows. A long poll at the owner was rejected: an open forwarded request holds back `first_open_id`, so a busy node would have to report each later request singly.

Only the shard with the cursor waits, for up to 10 s, and serves meanwhile. New cursors could extend that for ever, so a draining node sends a result of up to 32 MiB whole, which a move repeats unseen.
Such a response needs a reader of 128 KiB a second. To spare slower ones, the first version made the request wait for the next owner instead. A model tester's scripts pointed to its costs: behind another database's
slow cursor it waited for 10 s, ran again after each backoff, and lost its stream's temporary objects.

The spool is a scratch file with a checksum for each chunk. Without room on the disk, 32 MiB go to memory, so a full disk keeps what the release before streaming kept.

The wait was a constant at first, which an independent model tester showed to exhaust a `--drain-timeout` of 10 s. It is now at most a sixth of that (`endless_cursor_does_not_exhaust_a_short_drain_timeout`).

**What remains.** The rest of a result must be computed within the drain's first 10 s, also if it begins late and exceeds 32 MiB, and must fit in 4 GiB (`cursor_without_scratch_space_outlasts_a_drain` is expected to fail). A reader that is connected to the draining node itself has half of `--drain-timeout`. An owner's crash ends its cursors.

In 16 drains of two nodes under writes, all 284 cursors of 15 MB with random values and all 72 exports of 50 MB through the third were right. The drains took 0.2 to 1.4 s, and 11.7 s beside an endless cursor.

## An export's move

An export is a pure function of its version, so here the first option is exact, and also covers crashes and balancing. The export pins the *logged* version with the shard's last sequence number.
The next owner uses its present version if that has the same transaction id, and otherwise rebuilds the state before the next record. It compares the ids in both cases.
An owner refuses to resume its own transfer, since it has revoked that pin to get its memory back.

Downloading the file before the status, as a dump does, was rejected: a large database would send nothing for minutes, which proxies do not wait for. Only the first region is read before the status.
So without a history, a changed database of over 8 MiB can still break off (`export_of_a_changed_database_continues_without_a_history` is expected to fail).

## Slow readers

A node sees a reader's progress only when its socket takes more bytes. Linux wakes a writer once a third of the send buffer is free, a receiver opens its window in steps too, and a proxy hides more.
So no timeout of a minute can tell a slow reader from one that has stopped.

| Option | Verdict |
|---|---|
| `TCP_NOTSENT_LOWAT` | Not built. It removes only the sender's part, and takes from all other responses the buffer that lets a slow client read them |
| A longer timeout for all streamed responses | No. A stalled export keeps a region of 8 MiB that no pool counts |
| An hour for cursors, as for an idle connection | Chosen. The reader's node renews the cursor every 30 s, which also checks its token. The owner's 120 s now only detect a lost entry node |

A timeout never bounded a hostile tenant, who can open new cursors. The limits of 16 and 128 do. So that leaked cursors do not hold those slots for an hour, a result that cannot be sent whole replaces one that has not been read for 120 s.
At first it replaced only one of its own database, so that one paused cursor in each of 128 databases kept all others from streaming.

**Cost.** A stalled cursor keeps its thread, and its shard from balancing, for an hour instead of a minute.
