# The archive skipped commits after the main bucket was put back

A model's review of the design found it by reading, and `archive-after-restored-bucket` showed it. An owner compared only the versions of manifests, and each claim raises that. With a recent copy, it continued after the old chunks, skipped
the new records with those sequence numbers, and reported progress.

An owner now refuses a chunk, base or report beyond its claim's last record, and repeats the last archived record to compare it with its log's. It leaves a marker, since a later owner has passed those numbers.
The shard's complete time then stands still, its node warns, and a recovery of the latest state exits with 4. Continuing would destroy the only copy of the later commits.

The mutation is `continue-diverged-archive`.

## An archive that ends with a base

An independent model tester of these fixes showed that the first fix missed the usual case, an idle shard: with 3 old and 20 new records, and a first owner that never reached the archive, a recovery to a time exited with 0 and had a corrupt database.
An owner lists only the chunks after the last base, so it had no record to repeat. This file had claimed that only an exact coincidence of sequence numbers went unnoticed.

An owner that catches up from the history without a repeated record now reads the last archived record and the history's, and compares them. Repeating that record instead would leave a gap wherever it has expired, so an unreadable one is skipped.
It costs a LIST and a few GETs for each such catch-up. `idle-archive-after-restored-bucket` failed without it.

## A first owner that never reaches the archive

Both fixes missed old records that end exactly at a later claim's checkpoint, or that the history no longer has. A recovery then exited with 0 and had a wrong or corrupt database.
The first owner after the copy could have told, by its claim's numbers, but that knowledge died with it.

| Option | Verdict |
|---|---|
| A running hash of the records | It costs each commit, and cannot be compared once the history has expired |
| A mark "not yet compared" in the manifest | Its removal must precede the first chunk, which then needs the main bucket. And a copy can have the mark |
| The generation in the archive | It lags by a second, and the copy's nodes pass its number during the outage |
| **The last 64 claims in the manifest, and its writer in each chunk** | Chosen. Every later owner can repeat the first one's check |

An owner reads the last base and the last chunk. The writer of each must be a listed claim or precede them all, and must not have had a later record or manifest than the next claim began with.
Incarnations are random, so two histories never share a claim. It costs two GETs for each claim, and about 14 bytes of the manifest. After 64 further claims without the archive, only the earlier checks remain.
`equal-checkpoint-after-restored-bucket` failed without it. On real processes, a recovery had exited with 0 and the lost rows, and is now refused.
