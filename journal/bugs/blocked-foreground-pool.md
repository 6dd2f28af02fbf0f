# A node whose request threads were blocked kept its shards

**Found by** an independent model tester of operations, as the deeper cause of [the stalled log reader](stalled-log-reader.md).

**How it showed.** Every request for the node's databases hung for 60 s, through any node, and no peer took over.

**Cause.** Pings and heartbeats run on the log's thread, and nothing watched the foreground pool. A blocked job loses its slot, but a blocked task keeps it.

**Fix.** The pool's supervisor panics once tasks have held all slots, and no work has started, for 10,000 of its periods of 1 ms. Peers then take over as after a crash.
Reporting an impairment was rejected: the next incarnation would use the same threads, and nodes of 0.3.0 cannot decode a new kind.

**Twins.** A hung log thread stops the heartbeats, and hung checkpoints have their own monitor. Jobs that take all 1,024 threads end [with their requests](abandoned-slow-queries.md).

**Test.** `process_aborts_when_tasks_block_all_foreground_threads`. No way is known to block the tasks of a real node any more.

**Cost.** Such a node is replaced after about 11 s, not within 5 s. A node that nothing restarts stays down, even if the block would have ended.
