# An abandoned log store returned with a quorum of 0

Found by an independent model tester of the operator's tools. The only log store was abandoned, came back, and was added again. A node then acknowledged 7-11 commits while that store refused every request, and its kill lost 44-49.

**Cause.** The bucket was current and abandoned at once. Readers, sealers and the live log shared one type, whose quorum shrinks with each abandoned bucket.

**Fix.** A live log has the type `MajoritySet`, which alone can acknowledge, and asserts a majority of the configured buckets. A node refuses to add an abandoned bucket. One that 0.5.0 has added again has later commits, so it counts as current.

**Twins.** `repair` sealed first and recorded the abandonment afterwards, so an interruption left a current bucket without its seals. The order is now reversed. The commands took a silent abandoned bucket for an unknown one, whose logs have no quorum.

**Tests.** The scenarios `return-of-abandoned-bucket`, `bucket-added-again-by-earlier-release` and `random-operator-steps`, and the mutation `add-abandoned-bucket`.

**Cost.** An operator needs a new prefix to go back to such a store.
