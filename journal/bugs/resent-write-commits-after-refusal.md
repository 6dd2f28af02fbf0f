# A resent write committed after its refusal

- **Found by** an independent model tester of [the redirect](../browser-idempotency-key.md), with Deno behind a proxy that delayed the first attempt. 0.5.0 has it too.
- **How it showed.** The application got `BLOCKED` or `RATE_LIMITED` for the second attempt. The first arrived after the restriction had ended, and committed.
- **Cause.** A failed statement left a receipt under its key, but a refused request did not, since a client with a key of its own may repeat it.
- **Fix.** The owner logs a receipt without a response before it refuses a redirected write, so a later attempt gets `OUTCOME_UNKNOWN` and does not run. `OVERLOADED`, `QUEUE_TIMEOUT`,
  `OUT_OF_MEMORY` and `IDEMPOTENCY_LIMIT` had the same defect. They must not wait for the log, so these clients get `OUTCOME_UNKNOWN` for them, as for `TOO_MANY_REQUESTS`.
- **Test.** `refusal_of_a_resent_write_is_final`, also after a kill of the owner.
- **Cost.** A record of about 100 bytes and a stored key for each such refusal, which waits for the log instead of a read confirmation. Other clients are not affected.

A set of refused keys in the owner's memory would cost no record, but a move would lose it. `OUTCOME_UNKNOWN` for every refusal would hide the rate limit from these clients.

## A deleted database

An independent model tester found that a resent write got `DATABASE_NOT_FOUND` although its first attempt had committed, which an undelete then showed. An attempt after that undelete ran a second time, since a receipt belongs to one database id.

The owner now creates the key, and reports a missing database then, when no attempt can have run. The key has a hash of the database's id. A redirected request that finds no database, or another id, gets `OUTCOME_UNKNOWN`.
That adds a request to the owner to each redirect, but none to the store.

`OUTCOME_UNKNOWN` for every missing database would hide a misspelled name. A search of the deleted database's receipts would miss an attempt that is still on its way.
Tests: `resent_write_to_a_deleted_database_does_not_deny_its_commit`, which was an expected failure, and `resent_write_reaches_no_later_database_and_names_a_missing_one`.
