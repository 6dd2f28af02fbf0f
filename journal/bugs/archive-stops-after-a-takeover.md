# A shard's archive stopped if the main bucket was lost after a takeover or a start

- **Found by** a model's own scenario, and by an independent model tester's reading for the start.
- **How it showed.** With log stores, commits went on for a minute after the loss of the main bucket, and a recovery had none of them.
- **Cause.** Two steps of an archiver needed the main bucket after its shards had begun to serve: the read of unarchived records that snapshots had passed, and the first check of the archive.
- **Fix.** A claim [takes those records along](../archive-completeness.md#the-main-bucket-is-lost-just-after-a-takeover). After 5 s without the main bucket, an archive that names it needs no further check.
- **Test.** `main-bucket-loss-after-large-takeover`, which was an expected failure, `main-bucket-loss-after-stall`, `main-bucket-loss-after-start`, and `new-owners-without-history` for the gaps at a retention of 0.
- **Cost.** A node record has about 5 bytes more for each shard. After a stall of the archive, a takeover reads up to the owner's buffer, 128 MiB, in at most 1 s more.
