# A slow node's own probes and repeats delayed its hand-over

**Found with** the simulator: 3 or 4 of the first 36 seeds of `three-slow-nodes` failed, and which ones changed with every change of timing.

**How it showed.** The node with a link of 270 KB/s was found slow after 1 s, but its last shard left after 3.6-4.8 s. The scenario allows about 3.7 s.

**Cause.** A shard leaves once its last record is durable. In one seed the link carried 960 KB in that time, of which about 400 KB were new records. Two probes of 64 KiB had started the queue.
And a batch counted as overdue after twice the median of the last three latencies, which lags behind a growing queue, so batches of 110-150 KB that only waited were sent again.

**Fix.** While its log is late, a node sends a probe of 64 KiB only after a timely one of 4 KiB. While the log has a queue, the latest latency counts too. Both were measured together: none of the 36 seeds fails.

**Test.** `three-slow-nodes`, and `batch_in_a_growing_queue_waits_for_twice_the_latest_latency`.

**Cost.** A node whose log is late needs one more round trip to pass a check. On a link with a queue, a lost upload is repeated up to 2 s later, as before when all three latencies were long.
