# Tokens of an issuer with a fast clock survived a revocation

**Found by** an independent model review of the manual's promises.

**Cause.** An external token is valid if its `iat` is not before the last revocation, and nodes accept an `iat` up to 5 s ahead. So a token that was in use could be later than the revocation.

**Fix.** A node with `--jwt-key-file` revokes, waits 5 s, and revokes again before it answers. Every token that was accepted before the request is then invalid, and one that is
issued after the response is valid.

**Not fixable.** With a clock that is further ahead, the token has the same claims as one that a correct issuer signs later. Only a claim that the cluster supplies could tell them apart.

**Twin.** A database that was deleted and created again within the offset also accepted such a token. The owner now delays a creation, import or fork until 5 s after the deletion of that name.
It does not know a previous owner's deletions, so it also waits until 5 s after its claim of the shard. A slow deletion would not cover a creation by another client, or a lost response.
`deletion_covers_an_issuer_whose_clock_is_ahead_within_the_limit` failed before. Its sibling `..._beyond_the_limit`, with an offset of 15 s, is expected to fail.

**Tests.** `revocation_covers_an_issuer_whose_clock_is_ahead_within_the_limit`. Its sibling `..._beyond_the_limit` is expected to fail.

**Cost.** A revocation takes 5 s longer with `--jwt-key-file`, and tokens that are issued meanwhile are revoked too. With that flag, a creation can take up to 5 s.

The test of a deletion at exactly 5 s of skew failed once. By the code, the creation can fall in the millisecond of the token's `iat`, which is valid. Both waits now include that millisecond.
