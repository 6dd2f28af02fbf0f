# Hangs of large requests were found late or never, and one hanging probe drained a node

- **Found by** an independent model tester, and by the [fault matrix](../fault-matrix.md).
- **How it showed.** A node whose uploads hung only above 2 MiB kept its shards for good. With hangs above 16 KiB, writes took 5-11 s. With 30% of all nodes' requests hanging, a healthy node was drained for 4 s.
- **Cause.** Probes had at most 2 MiB, and began after 3 s, or 9 s for a prefetch that a client shared. A node had one large probe at a time, and the first had a timeout of 30 s, so a verdict could rest on that one.
- **Fix.** Unless the log shows a queue, an operation that has been hedged is probed after a third of the time, and at its full size, up to 16 MiB, once probes of 2 MiB succeed. A download is probed after 1 s plus 4 s for each MB, if that is sooner.
  The node starts a further large probe for each four successes of its peers.
- **Tests.** `node_whose_largest_uploads_hang_is_drained`, which was an expected failure, `hang_of_large_blobs_delays_no_write_for_over_5_s` and `one_hanging_probe_drains_no_node`. With one probe at a time, the last fails in 4 of 4 seeds.
- **Cost.** Up to five large probes at once on a node that is over 16 times slower than its peers. A join still probes only 2 MiB, so a node whose downloads hang only above that is fenced after each join.
- **Still open,** as an independent model tester showed: sizes are classed by powers of two, so a probe of 2 MiB excuses a transfer below 4 MiB. An import of 3 MB hung for over 75 s, and its node kept its shards.
  No fix was tried. `node_whose_uploads_of_3_mb_hang_is_drained` is the expected failure.
