# A recovery mixed abandoned commits with new ones

An independent model tester of the operator's tools killed a busy node with its only log store, ran `repair --abandon-log-store`, and went on. `flotilla restore` exited with 0, and 11-12 of 48 databases failed their page hashes.

The archive had records that no segment had. If no heartbeat showed them, the seal just ended the log there, the repair found nothing, and the next owner reused their sequence numbers.

A seal without a quorum now marks the slot after the last batch as damaged, so the repair skips 2^40 numbers. It costs a line in the repair's report for each shard of such a node.
The tests are `recovery_omits_the_archived_commits_of_an_abandoned_log_store` and `archive-after-abandonment`, with the mutation `truncate-abandoned-log`.
