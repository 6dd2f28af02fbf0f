# A stalled reader of standard error hung the node

**Found by** two independent model testers, of stress and of operations.

**How it showed.** Standard error was a pipe whose reader had stopped. After about 450 audit entries the pipe was full, and the next
store outage of 4 s stopped all commits for good. `/health` stayed 200, and neither one SIGTERM nor two ended the process.

**Cause.** Each line was written by the thread that emitted it: the only log thread, with the health mutex held, or the main
thread, which also handles signals.

**Fix.** Lines go into a queue, and one thread writes them. Above 4 MiB, diagnostic lines are dropped and counted. Audit entries are never
dropped: above 16 MiB, the requests that would add one get 503. `tracing-appender` was not used, because it has one limit for all lines,
counted in lines.

**Twins**, all fixed:

- The final error was printed directly, which blocked the exit after a drain timeout or a second signal. It goes through the queue, and
  the exit waits at most 1 s for that.
- The URL on standard output was written by the main thread, which would hang a node that restarts on a full pipe.
- A panic printed its message before it aborted, and so could leave a broken node running. An alarm now ends it after 10 s.

**Tests.** `faults/stalled_log.rs`, `full_queue_drops_diagnostic_lines_and_keeps_audit_entries` and
`panic_ends_the_process_while_standard_error_is_not_read`. Three older tests read the log right after a response, and now wait for their line.

**Cost.** A line is written shortly after its event, not before the response, so a SIGKILL can lose the last lines. Commits log nothing.

**A regression, found by an independent model tester of the operator's tools.** A drain waited 1 s in all for the log, so a reader of 40 KB/s lost 900 audit entries. It now waits up to 5 s for
each line, which covers a reader of large blocks, and a full audit log no longer refuses the drain itself. `drain_waits_for_a_slow_reader_of_a_full_audit_log` failed before.
