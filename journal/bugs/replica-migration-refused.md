# A replica's `migrate()` got 429 after its commit

- **Found by** an independent model tester of the clients.
- **How it showed.** Under `max_requests_per_second`, `migrate()` of `@libsql/client` threw `RATE_LIMITED` for a migration that had committed. After any such refusal, all later calls of that replica hung.
- **Cause.** Its `finally` block sends `ROLLBACK` if a transaction is open, and then `PRAGMA foreign_keys=on`. Each is a `describe`, a batch and a pull without changes. The limit refused any of these.
  That error replaces the result, and skips the release of the replica's only connection.
- **Fix.** The pragma's two requests are exempt, like the `ROLLBACK`. Each lets one later pull wait for the limit instead of failing. Any other refusal of the pragma, as in overload, names `OUTCOME_UNKNOWN`.
- **Rejected.** If all empty pulls waited, idle replicas above the limit would reserve its next 5 s and shut out the writers. If those pulls were exempt, the pragma would buy unlimited downloads.
- **Test.** `a rate limit fails no libSQL migration that has committed, and no later call` and the test after it, in `tests/clients/javascript/replica-writes.test.ts`.
- **Cost.** That pragma, in this client's spelling, has no rate limit. Another replica's refused pull can take the turn of the expected one, whose error then names `OUTCOME_UNKNOWN`.
- **Open.** After a network error or another refusal in that block, the replica [still hangs](../replica-client-defects.md).
