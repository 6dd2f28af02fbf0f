# Two dumps on a stalled disk stopped other tenants' commits

**Found by** an independent model tester of the core.

**How it showed.** Writes to a node's cache disk blocked, and a read-only token asked for two dumps. Every commit above 64 KiB on that node waited for the whole stall, and the node claimed no shard, while `/health` said 200.

**Cause.** A transfer created, wrote, read and deleted its file in tasks of the background pool. That can have only two threads, and also uploads blobs, fetches pages and claims shards.

**Fix.** All those calls run in blocking jobs, which keep the transfer's permits. So a stalled disk holds a bounded number of threads of their own, and delays only transfers.

**Test.** `only_blocking_jobs_create_and_delete_the_files_of_transfers`, and the tester's script on real nodes.

**Cost.** Two thread switches for each 8 MiB.
