# A node whose log uploads hang rejoins

Fixed by [the one failure rule](../one-failure-rule.md), which replaced the mechanisms below.

**Found by** an independent model tester of clients' histories. 0.3.0 has it.

**How it shows.** One node's PUTs under `log/` hung for 30 s. It was fenced and rejoined six times, and took shards each time. Writes waited for up to 9.1 s, and some got `OUTCOME_UNKNOWN`. No commit was lost.

**Cause.** A join probes a heartbeat, a blob and a read, but not the log.

**Open.** No fix was tried. A probe of the log at each join would also delay joins in a stall of all logs. The scenario `rejoin-with-hanging-log` is expected to fail.
