# The memory monitor ended when descriptors ran out

**Found by** an independent model tester of stress.

**How it showed.** With a limit of 1,024 descriptors, a store outage of 15 s made the node's store connections take the last one. The thread
`memory` then ended without a log line. The node later passed its memory bound, or kept the last pressure level and refused every request
until a restart.

**Cause.** The monitor opened `/proc/self/status` for each reading, and took any error to mean that the system is not Linux.

**Fix.** It opens `/proc/self/statm` once, and a node that cannot read it does not start. The loop has no exit.

**Test.** `memory_monitor_and_commits_continue_after_descriptors_have_run_out`, which fails on 0.3.0.

**Twins.** The other 24 loops that a node spawns were searched for exits, and none ends on an error. Two steps between incarnations needed
a free descriptor, which a store outage can take: the node exited if it could not duplicate the peer listener, and it kept the stale connections
of its listen backlog if it could not accept them. Both now wait for one.

**Not changed.** Under a limit of 1,024, an outage still uses up the descriptors, and new connections wait until it ends.
