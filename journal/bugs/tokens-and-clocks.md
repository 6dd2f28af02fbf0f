# Two ways in which a clock lets a revoked token read

**Found by** an independent model auditor of the documents and tests. Both remain open.

## An issuer whose clock is over 5 s ahead

Such an issuer signs a token with `iat` 20 s in the future. A revocation follows, or a deletion and a new database of that name. The token is refused for 15 s, and then opens the database.

No node can fix that. An issuer with a right clock that signs the same claims 20 s later produces the same bytes, since Ed25519 is deterministic, and that token must be accepted. So any rule that sees only the token and the
time treats both alike. Remembering tokens that were refused as early would catch only a holder who tries too soon. A longer margin only moves the limit, and delays each reuse of a name by as much. The cluster's own tokens
have a database id and a generation, and need no clock.

**Tests.** `revocation_covers_an_issuer_whose_clock_is_ahead_beyond_the_limit` and `deletion_covers_an_issuer_whose_clock_is_ahead_beyond_the_limit` are expected to fail. They had been deleted.

## A replaced owner whose clock stood still

A later statement of a transaction needs a confirmation of the last 200 ms, by `CLOCK_BOOTTIME`. A machine that was paused with that clock stopped therefore answers for up to 200 ms after it resumes,
however long ago it was replaced. The token sees only the snapshot that it had before its revocation.

A node cannot tell such a pause from none, so only a store request for each statement closes this. [That design](../interactive-transactions.md) held the write lock through each of those round trips, and was replaced for that reason.

**Tests.** `paused_owner_answers_no_revoked_token` is expected to fail. `live_owner_answers_no_revoked_token` shows that no answer is allowed without a takeover, which the workload's checker cannot tell.
