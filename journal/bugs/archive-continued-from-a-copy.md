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

## Still open

It is not noticed if the first owner never reaches the archive, and the old records end exactly at a later claim's checkpoint, since that owner reads no history. A recovery can then exit with 0 and have a wrong or corrupt database.
The expected failure is `equal-checkpoint-after-restored-bucket`. By reading, the same holds if the history no longer has the record, or if the old base lies after the claim's checkpoint, which passes for a repair.
A complete fix needs a random id of each claim, or a running hash of the records, in the manifest.
