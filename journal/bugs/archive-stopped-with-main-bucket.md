# The archive stopped with the main bucket

An independent model tester of the operator's tools killed the main store of a cluster with three log stores. Commits went on, and a recovery lacked all 2,587 of the next 92 s.

Only the segment writer filled the archive's buffer, and it waited for the main bucket. The complete time also waited for the next base, whose packs are read from there.

The archive now takes durable entries from the log itself, and reports its chunks apart from their packs. The simulator then showed three more reads of the main bucket, each of which stopped a shard for good: a blob with one log store,
the last records before a move, and those before a takeover. So the buffer keeps such blobs, a stopped shard writes a last chunk, a claim buffers the last 10 s of its replay, and a snapshot starts a chunk.

What remains: a claim keeps 4 MiB for a shard, within half of the buffer. If the main bucket is lost within 5 s of a takeover that needs more, that shard's archive stops, and the printed complete time shows it.
`main-bucket-loss-after-large-takeover` is the expected failure. No buffer can have all that a stalled archive lacks, so a fix must let the later chunks pass the missing records.
The test is `archive-without-main-bucket`, with the mutation `archive-only-segments`. The tester's script now lacks 0 of 2,994 commits.
