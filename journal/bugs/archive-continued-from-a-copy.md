# The archive skipped commits after the main bucket was put back

A model's review of the design found it by reading, and `archive-after-restored-bucket` showed it. An owner compared only the versions of manifests, and each claim raises that. With a recent copy, it continued after the old chunks, skipped
the new records with those sequence numbers, and reported progress.

An owner now refuses a chunk, base or report beyond its claim's last record, and repeats the last archived record to compare it with its log's. It leaves a marker, since a later owner has passed those numbers.
The shard's complete time then stands still, its node warns, and a recovery of the latest state exits with 4. Continuing would destroy the only copy of the later commits.

It is not noticed if the first owner never reaches the archive, and the old chunks end exactly at a later claim's checkpoint. The latest state is then right once that owner has written its base. The mutation is `continue-diverged-archive`.
