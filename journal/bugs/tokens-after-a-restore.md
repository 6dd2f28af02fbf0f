# Tokens after a restore of the bucket

**Found by** an independent model tester of the operator's tools. 0.3.0 and 0.4.0 have both. Each needs a revocation between the backup and its restore.

| How it showed | Cause | Fix |
|---|---|---|
| A repeated `token revoke` made a revoked token of the abandoned history valid | The generation counted revocations, so the restored history used the same numbers | A revocation raises it to at least the Unix time in seconds |
| After one request with such a token, a node refused all tokens of the database until it restarted | The owner called a higher generation revoked, and the entry node inferred that for all lower ones | The owner answers `AUTH_INVALID`, which no node remembers |

**Test.** `token_of_the_abandoned_history_stays_invalid_and_revokes_no_other` failed before.

**Twins.** Database ids are random. Tokens of an own issuer are compared by time, so one that a restore revives ends with the repeated revocation.
