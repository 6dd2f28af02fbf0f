# Large commits stacked layers without a limit

**Found by** an independent model tester of the storage under SQL.

**How it showed.** A database of 21 MB repeated an update of most rows. An export, a fork or a merge then drove the node past `--memory`. A one-row write waited over 20 s for the merges.
With pages of 512 bytes, a scan of cached pages timed out.

**Causes.**

1. Gathering a region kept each needed page as a slice of its layer, so one page retained 7 MB.
2. A large commit charges only its record, so it starts no snapshot, and only a snapshot starts merges or tests their lag.
3. Small pages share the bits of a layer's filter, and each false positive rebuilt that filter from the whole index.

**Fix.** The pages are copied, and a filter is set once. A large commit rewrites a region whose layers would otherwise hold its pages over three times, the ratio at which writes wait for merges.
So the rewrites add at most half of the commits' own bytes.

The tester also proposed a limit of 16 layers. A scattered commit of 20 MB would then rewrite a database of 10 GB under its write lock, so merges keep that job.

**Tests.** `gathered_page_does_not_retain_the_bytes_of_its_layer`, `it_reads_the_pages_of_its_layer_once`, and `large_updates_between_two_snapshots_add_a_bounded_number_of_layers`, whose export downloaded 492 MB for 24 MB.

**Cost.** One copy of each page in merges and exports.
