# A node that restarts while one link is cut is ready late (open)

Found by an independent model tester of clients' histories, also in 0.3.0. A node restarted while its link to one peer was cut. It joined after 0.7 s and took shards, but failed `/health` for 10.8 s among 4 nodes,
and for 31 s among 8. That is 5 s for each further member. While the cut lasted, it had 106 shards and that peer 150. No data was lost.

**Cause.** Members announce only their own state and shards, and announcements are not relayed. So the peer's shards stay orphans in the node's view, and it reads each manifest only when its rank is due.
It is ready once it knows all owners. The peer counts as joining, and is not asked for shards.

**Why it is open.** No fix was tried. Relayed announcements would remove the cause, but they change which members vote and which are replaced by a vote, and so need their own tests under partitions.

**Test.** `node_that_restarts_during_a_cut_is_ready_within_5_s` is expected to fail.
