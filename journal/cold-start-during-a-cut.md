# A cold start during a cut took 5 s longer

Found by an independent model tester of the cluster's fixes, before any release had it. Four nodes restarted while one link was cut.
Both of its ends failed `/health` for 16 s, against 11 s before [announcements were relayed](restart-during-a-cut.md).

**Cause.** The only relayed exchange came before either node had claimed a shard. It also made the peer count as accepting, which delayed the reads of its manifests by one rank.

**Fix.** A node repeats a relayed exchange that has succeeded once a second, until it knows all owners, or the peer or the relay is no longer a member.

**Test and cost.** The scenario `cold-start-during-cut`. While a shard cannot be claimed, the exchange goes on.

**Open.** Another tester found that a link that resets connections still gives 11 s in 3 of 7 starts, as on 0.3.0. Both ends then join before any relay accepts, and `contact_unreachable_peers` never tries again.
No fix was tried. The scenario `cold-start-during-resets` is expected to fail.
