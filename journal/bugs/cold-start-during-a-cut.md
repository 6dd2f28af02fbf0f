# A cold start during a cut took 5 s longer

Found by an independent model tester of the cluster's fixes, before any release had it. Four nodes restarted while one link was cut.
Both of its ends failed `/health` for 16 s, against 11 s before [announcements were relayed](restart-during-a-cut.md).

**Cause.** The only relayed exchange came before either node had claimed a shard. It also made the peer count as accepting, which delayed the reads of its manifests by one rank.

**Fix.** A node repeats the relayed exchange once a second, until it knows all owners or the peer is sealed.

**Test and cost.** The scenario `cold-start-during-cut`. While a shard cannot be claimed, the exchange goes on.

## A link that resets connections

Another independent model tester found that such a link still gave 11 s in 3 of 7 starts, as on 0.3.0 and 0.4.1.

**Cause.** Both ends joined before any relay accepted, and only an exchange that had succeeded was repeated.

**Fix.** Each repetition chooses its relays anew, whether or not the previous one succeeded, and the last one starts after all owners are known.
A node also repeats it for a peer from which it has only relayed messages, since that peer may stop first.

**Test and cost.** In `cold-start-during-resets`, 57 of 300 seeds failed without the fix, and none with it. While owners are unknown, a dead peer that is not yet sealed costs a new node three messages a second.
