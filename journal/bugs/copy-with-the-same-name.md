# A copy with the original's name took its log stores, and misled libSQL's replicas

- **Found by** a model's audit and its review of the design.
- **How it showed.** A node on a copy of a stopped cluster, at another endpoint, sealed the original's logs and wrote to its archive. After an older copy had replaced the bucket, about one libSQL replica in 16 kept wrong pages.
- **Cause.** The copy's name and content equal the original's.
- **Fix.** Nodes record and compare [modification times](../bucket-generation.md#modification-times). `--adopt-log-stores` also refuses a copy that its original has outrun, whose later commits it gave up silently.
- **Test.** `namesake-of-stopped-original` and `replica_gets_every_page_or_an_error_from_an_older_copy_of_the_bucket`, which were expected failures; `namesake-with-archive`, `adoption-by-outdated-copy`, and `replica_gets_every_page_or_an_error_after_a_backup_is_put_back`.
- **Cost.** Two small objects. After any copy or restore of the bucket, libSQL's replicas get `REPLICA_INVALID`, and the log stores and the archive need an option.
- **Still open** for a copy that keeps the times, which no request can tell from its original.
