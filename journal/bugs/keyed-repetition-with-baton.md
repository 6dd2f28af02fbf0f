# A repeated keyed request got BATON_REUSED

Found by an independent model tester that checked recorded histories.

**How it showed.** A client timed out on a request with a key and a baton, and repeated it as the manual advises. It got `BATON_REUSED`, which was then stored
for the key. The write never took effect, and its transaction was lost. A keyed read on a stream failed in the same way.

**Cause.** The first attempt consumed the baton. A read has no receipt, and the departure of a client skipped that of a write. A request that
was waiting for the write lock also lost its transaction when its client left.

**Fix.** The owner keeps the outcome of a keyed request that has consumed a baton, until it has a receipt. Memory is enough, because a stream does not
outlive its owner. A keyed request inside a transaction is no longer abandoned with its client.

**Twins.** A forwarding node's repetition already had such a store. A request without a baton can run again.

**Tests.** `repetition_with_a_baton_gets_the_response_that_its_client_has_missed` and
`transaction_survives_a_disconnection_while_its_write_waits_for_the_lock`. Both failed before.

**Cost.** Up to 32 MiB for each node. A response over 4 MiB, or one that later ones have displaced, still gives `BATON_REUSED`, and nothing runs twice.
