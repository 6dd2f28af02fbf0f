# A node kept its shards while most of its requests hung

- **Found by** an independent model tester, and again by the [fault matrix](../fault-matrix.md).
- **How it showed.** With 90% of one node's store requests hanging, writes took 7-11 s. With 50-97% of one kind hanging, 20 cells of three sweeps took 5-11 s.
- **Cause.** Any success ended a check: one probe's, or one real request's, of which a busy node has many. Other requests' successes also kept a hanging one from being overdue.
  The heartbeat's time with its repeats counted as a queue, and stretched the rounds to 187 ms. A large transfer's hedge waited for three times the last operation, hanging attempts included, and then four times longer with each attempt.
  After a kill, the probes sent to the dead peer looked like a shared fault.
- **Fix.** See [the failure rule](../one-failure-rule.md#partial-faults). A hedge that a client waits for follows the last successful attempt, and its delay grows only if that attempt or the log shows a slow link.
- **Tests.** `hang_of_most_requests_delays_no_write_for_over_3_s`, which was an expected failure, the matrix, and those of `Comparison`.
- **Cost.** A node that alone loses a fifth or more of one kind of request is drained sooner or later. A drained node returns after 17 successes, about 1 s, where one was enough.

At first the delay grew only up to the link's estimated time, and large probes began early beside a queue too. An independent model tester then saw 17-24% fewer commits in 4 of 20 pairs of runs on links near 1 MB/s.
In 48 seeds of `load-far-above-link-rate`, the earlier timing committed 65,698 times, that version 63,268, and the present one 65,714. In four pairs of the tester's load each,
the present debug build had 1% fewer commits than the earlier release build at 1.2 MB/s, and 7% fewer at 0.6 MB/s, with one pair at 22%. Its hedges were about as many, so that difference is unexplained.
