# Two ways in which a clock lets a revoked token read

**Found by** an independent model auditor of the documents and tests. The first cannot be fixed. The second is fixed for transactions without the write lock.

## An issuer whose clock is over 5 s ahead

Such an issuer signs a token with `iat` 20 s in the future. A revocation follows, or a deletion and a new database of that name. The token is refused for 15 s, and then opens the database.

No node can fix that. An issuer with a right clock that signs the same claims 20 s later produces the same bytes, since Ed25519 is deterministic, and that token must be accepted. So any rule that sees only the token and the
time treats both alike. Remembering tokens that were refused as early would catch only a holder who tries too soon. A longer margin only moves the limit, and delays each reuse of a name by as much. The cluster's own tokens
have a database id and a generation, and need no clock.

**Tests.** `revocation_covers_an_issuer_whose_clock_is_ahead_beyond_the_limit` and `deletion_covers_an_issuer_whose_clock_is_ahead_beyond_the_limit` are expected to fail. They had been deleted.

## A replaced owner whose clock stood still

A later statement of a transaction needs a confirmation of the last 200 ms, by `CLOCK_BOOTTIME`. A machine that was paused with that clock stopped therefore answers for up to 200 ms after it resumes,
however long ago it was replaced. The token sees only the snapshot that it had before its revocation.

A node cannot tell such a pause from none, so it must hear from somebody after the statement has arrived. A peer would answer within a millisecond, but may have been paused too, so a revocation
would have to wait for the owner or that peer, and could never end after both had died. Only the store lets a revocation end whichever nodes are silent.

| Option | Result |
|---|---|
| **Confirm each statement of a token that does not hold the write lock** | Chosen. Each such read takes a round trip, as one outside a transaction does, and delays nobody else. The admin token cannot be revoked, and is exempt |
| Also its reads under the lock, as 0.4.2 did | Not built again. That release completed 17-22 [dependent transactions](../interactive-transactions.md) a second instead of 60-90, and half of 40 concurrent Prisma transactions. It protected nothing either: a write without result columns was exempt, and `INSERT INTO t(rowid) SELECT secret ...` returns 64 bits of the snapshot in `last_insert_rowid` |
| Every statement under the lock | Not built again. It closes the gap. When each transaction held the lock for a round trip, the application workload's commit p99 was 364 ms instead of 18 |

So a token that held the write lock at the pause can still read, for 200 ms, the snapshot that it could read before. The last option is the removal of one match arm in `with_connection`.

**Tests.** `paused_owner_answers_no_revoked_token` was an expected failure, and passes. `paused_owner_answers_no_revoked_token_in_a_write_transaction` is expected to fail. `live_owner_answers_no_revoked_token` covers both kinds.
`every_read_of_a_transaction_is_confirmed` is back. The workload's checker allowed a revoked token two reads, even from a live owner. It now allows none, as it did in 0.4.2.
