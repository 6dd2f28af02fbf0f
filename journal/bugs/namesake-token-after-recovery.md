# A later tenant's token opened a recovered database

An independent model tester of the operator's tools deleted tenant A's database, gave the name to B, and recovered the cluster at A's time. B's token from an own issuer read A's rows.

Such a token has only a name and a time, and a recovery copied only the revocations of the same lineage. It now refuses the issuer's earlier tokens if the name has had a later lineage, with the 5 s by which an issuer's clock may be ahead.
The same holds for a deleted database that a recovery keeps. The cluster's own tokens name the lineage, and stay valid.

The test is `recovery-of-reused-name`, with the mutation `recover-namesake-tokens`.
