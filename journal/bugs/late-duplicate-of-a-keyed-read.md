# A late duplicate of a keyed read ends its stream

**Found by** an independent model tester of clients' histories, with a directed script. It did not occur in the random histories.

**Symptom.** A keyed read with a baton is delayed, and its repetition succeeds. The shard moves, and then the first attempt arrives. The stream's next request gets `BATON_REUSED` and does not run.

**Cause.** Only the old owner's memory has the outcome. The new owner runs the duplicate, and expects the baton of a response that nobody reads.

**Tried and undone.** After the first request of an unknown stream without state, the owner accepted any baton but the consumed one. The test below passed.
But on a real node, a late duplicate of an unkeyed write from before the move then ran twice, where it now gets `BATON_REUSED`. That is worse than one visible error.

**Other options:**

- A nonce that follows from the previous one covers only a duplicate of the last request, and lets an old baton predict all later ones.
- A receipt for each keyed read makes reads write to the store.

**Fix.** The first half of the nonce is now a counter, so the baton's format stays. An owner accepts a baton with a higher counter than the last that it has consumed, and first drops
the state that the duplicate has left. Earlier batons stay refused, which the undone fix lacked. The nonce has 32 random bits, beside the 128 of its stream's id.

**Tests.** `late_duplicate_at_a_new_owner_leaves_the_next_baton_valid` was the expected failure. `late_duplicate_at_a_new_owner_replaces_neither_the_stream_nor_its_used_batons` covers the earlier write.
