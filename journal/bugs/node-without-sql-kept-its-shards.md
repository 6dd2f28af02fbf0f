# A node that could run no SQL kept its shards

**Found by** an independent model tester of the guards, whose [closed cursors](closed-cursors-kept-their-threads.md) took all SQL threads. That cause was fixed, but not the blindness to it: `/health` said 200, and no peer took over.

**Cause.** Pings, heartbeats and probes run on the log's pool. The failure rule compared only store requests, and a node that runs no SQL makes none that could fail.

**Fix.** SQL is one more step of [the one failure rule](../one-failure-rule.md). After 1 s in which no request's job has ended, the node and a peer each run a probe, which needs a foreground task, a job,
the engine's locks and 4 KiB of SQL memory. After 16 successes of the peer, the node is drained, and 0.6 s later fenced. Its next incarnation joins only after a success. A check that lasts 2 s fails `/health`, also if all nodes share the fault.

| Option | Why not |
|---|---|
| A timeout on a periodic probe | It would wait in the queue of an overloaded node. Any real success ends a check, so such a node is never probed |
| Abort, as after 10 s of blocked tasks | A fault of all nodes would end all of them, and a shorter time would end a node on a busy host |
| Fail the probe at 90% of `--memory`, where clients get 429 | A takeover raises the survivors' memory, so one fence could cause the next. The probe fails at 95%, where no statement gets memory |
| Count only statements that succeed | Built first. A starved node gave its shards away, all jobs in its long queue then failed, and it was fenced: `starved-processor` failed in two seeds |
| A real `SELECT 1` | It needs a database, and would show in the metrics of connections and in `top` |

**Tests.** In `node_that_can_run_no_sql_loses_its_shards`, the writes took their whole timeout of 20 s before. `node_whose_jobs_wait_for_seconds_stays_healthy` is its opposite. `node_whose_jobs_block_fails_its_health_check_and_loses_its_shards` has real processes.

**Cost.** One load of a shared flag for each statement, and one empty job a second on an idle node.
