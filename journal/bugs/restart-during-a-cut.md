# A node that restarted while one link was cut was ready late

Found by an independent model tester of clients' histories, also in 0.3.0. A node restarted while its link to one peer was cut. It joined after 0.7 s and took shards, but failed `/health` for 10.8 s among 4 nodes,
and for 31 s among 8. That is 5 s for each further member. While the cut lasted, it had 106 shards and that peer 150. No data was lost.

**Cause.** Members announce only their own state and shards, and announcements were not relayed. So the peer's shards stayed orphans in the node's view, and it read each manifest only when its rank was due.
It is ready once it knows all owners.

**Fix.** After it has joined, a node exchanges announcements through a third member with each peer that has sent none. It tries up to three relays, and [repeats the exchange](cold-start-during-a-cut.md) while owners are unknown.
Both views are then those of a cut that began just after the join, so votes and placement get no new case.

**Test and cost.** The scenario `restart-during-cut`. In the tester's script with 8 nodes, `/health` succeeds after 1.2 s. A peer that has died costs a joining node three more messages.

## Still open: too few shards

A node asks only peers whose load it has heard in the last 2 s, and later announcements are not relayed. So in that script it has 108 shards and the peer 146, until the cut ends.
Relaying the pings would also change failure detection, and was not tried. The scenario `balancing-during-cut` is expected to fail.
