# A takeover waited for a sealer or a claimant with a fault of its own

Found by the [fault matrix](../fault-matrix.md), in cells with one impaired node and the kill of another.

| How it showed | Cause | Fix |
|---|---|---|
| A shard was unserved until the fault ended, if the responses to the claimant's manifest writes hung | The manifest named the claimant, which was drained, and had nothing to hand over | A drained node whose claim still waits after 0.6 s is taken over |
| By reading, the same for watermarks | No step covered them | They are a step |
| Takeovers took 5-7 s if the claimant's downloads took 0.6-1.2 s | A claim makes six in a row, and each passed its check | Such a probe counts only if the log shows a queue, or the peers are slow too |
| Seals took 4 s | The second watcher waited while the first answered pings | It does not wait for one that is suspended, fails its probes, or is much slower. A late seal starts a check |
| With 30-50% of its requests hanging, a successor's first commits took 5-7 s | A client's read shared a prefetch, which was hedged after 2 s | Prefetches of up to 256 KiB are hedged after 0.5 s |
| A shard stopped for 6 s while all nodes' watermarks hung | Balancing paused only for late manifests | It pauses for any check of manifests or watermarks |
| Writes ended with `OUTCOME_UNKNOWN` | A request is given up after two owners have failed, in case it has crashed them | An owner that has announced a fault of its store requests does not count |

**Tests.** `claim_whose_response_hangs_is_taken_over`, `request_survives_a_fence_and_a_kill`, and the matrix.

**Cost.** Three more requests in a join. One more field in a member's state.

**Open.** If all requests of a node take 0.5-2 s, and one of two other nodes dies, writes can take 5-9 s. Its log is slow too, which looks like a queue, and of two remaining nodes none is drained for being slow, and a drained one returns.
A node that loses 30-70% of all requests can also seal or claim for 5-8 s before its verdict, in about one of 200 seeds of those cells.
Leaving it out of the division of orphans was not built: all nodes must agree on that, and their views of a latency differ. `slow_successor_delays_no_write_for_over_5_s` is expected to fail, and the matrix accepts writes of 5-9 s in nine named cells, if they succeed. An independent model tester found that it had no upper bound, and skipped the check of success. Only one of those cells has an expected failure.
