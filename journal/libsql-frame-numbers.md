# What a libSQL frame number means

A `sync()` succeeded with wrong rows after a local `VACUUM`, and after a late response. And one pull of a database with 2 pages had 1,900 frames.

## What the client does

From `sqlite3PagerWalInsert` and `walFrames` in libSQL's source:

- If its WAL already has frame `n`, the client compares the two pages, and fails with `WalConflict` if they differ. Otherwise it appends the frame, **at the WAL's end, whatever `n` is**.
- A transaction stores each page once, except in its commit frame.

Our padding repeated page 1, so the position ran ahead of the WAL: 240 against 181 frames. No frame was compared after that, and the client appended pages to a state that they did not belong to.

## Options

The first aim was that a frame number names one content within a generation. Then a late response is harmless, and two connections can share a file.

| Option | Result |
|---|---|
| A real log for each generation | It needs the old content of each frame: up to twice the database plus 64 MiB, in memory or as pinned versions. Each replica also downloads every commit that any other has pulled, which is the 1,900 frames again |
| A new generation whenever old content is needed | A replica enters a generation with an unknown state, so all get every page. Two replicas of a busy database are enough: A pulls from count 0, a commit follows, and B's request at count 0 needs A's content. That ends the generation for both, and repeats at each pull |
| The same, but the new generation starts with the changes since the oldest entrant | Each lagging pull still ends a generation, and every replica pays about 17 requests for each. 1,000 replicas that pull hourly would each need 17,000 |
| Keep the content of the last few responses | Two connections to a file would conflict later, but still. Not built |
| **Keep the WAL as long as the position, and begin each response with page 1** | Page 1 differs between any two states, so a frame that the WAL has from elsewhere always fails the comparison. No wrong rows, and pulls stay small |

The first four were compared on paper. So a frame number names one content *in one replica's WAL*, and the client enforces it. A second connection to a file gets an error, as it did without padding.
One case remains, by reading: a connection that enters a new generation truncates the WAL under the other, whose late response is then appended without a comparison. A real log would not prevent that either.

## Padding

It has unchanged pages, and repeats only the last one, in the commit frame. The uncommitted trailer was a page 1 of zeros, which a continued pull overwrote in place. It is now page 2^30, which no database has.

A response used to be padded until its count had no other meaning. But a count only needs a state that no replica at it *precedes*, and a new response is never older than that. So it may end at any count, and is padded by at most 3 frames to find an exact one.
A count that has lost its own entry takes the state of the last snapshot before its first use, which is one entry for each snapshot. The pull of 1,900 frames now has 3.

The cost: a replica that is far behind the others' counts gets recent pages again in each pull, even from an idle database, until it has passed them. In total that is what the padding was.
Beginning a generation instead would rotate those of a small busy database every 40 s, and a replica that is offline for two days would be past the limit of 65,536.

## An older copy of the bucket

A replica of the lost history sends `GET /sync/G/N`, and so does one of the kept history. The client has no cookie, no validator and no field for a larger position, and it forgets redirects.
So only the owner's knowledge that history was lost can help, which a `repair` and a recovery record, and a copy by another tool does not.

| Option | Result |
|---|---|
| Larger random steps between generations | The client asks for each number in turn, so a collision of 1 in 4,096 costs 4,096 requests after each move |
| Numbers from the clock | The same, for each minute that a generation has lasted |
| Random padding as further bits | 4 KiB for each step, and many replicas soon use every count |
| Invalidate all replicas at each start of a stopped cluster | That is each restart of a single node |
| **[Modification times](bucket-generation.md#modification-times)** | Chosen. They were first rejected because `aws s3 sync` skips unchanged objects, but it cannot skip `generation` |

The copy time shifts all generations, as a recovery does. So an intended move to another bucket invalidates libSQL's replicas too: a node cannot know that the original has not run since.

A disk snapshot keeps the times, and a backup of 0.5.0 has recorded none. Server and replica then send what they would without a rollback, so `replica_gets_every_page_or_an_error_from_a_copy_that_no_time_exposes` is expected to fail.

A tool that skips unchanged objects leaves `origin` alone, so the only evidence is the generation's marker. A node that stops between the two PUTs leaves none.
That probably failed the test of such a backup once in four runs of CI, with 10 wrong replicas of 256. The test now takes a backup that has its marker, and `replica_gets_every_page_or_an_error_after_a_backup_without_its_marker_is_put_back` is expected to fail.
No fix was tried. A missing marker cannot count as evidence, since a crash would then make the original a copy.
