# A replaced owner answered from its old state

Found by an independent model tester that checked recorded histories.

## How it showed

A node was cut from its peers and the store, and replaced, while clients still reached it. It enforced a rate limit that had been removed,
called a valid baton invalid, answered `cancel` with a count of 0, and let a `ROLLBACK` succeed that released no lock.
[refused-commit.md](refused-commit.md) has the worst case.

## Cause

Each path had to call `confirm_ownership` itself, and five did not.

## Fix

Every result leaves through `Execution::release_result`, which confirms the ownership unless the result is exempt. The exemptions are a SQL
response, whose own gate knows whether a commit's record has served, and errors that follow from the request or the node's load alone. Those
must not wait for the store, whose outage may be their cause. A response for a stream that the engine does not know is now confirmed too.

## Twins

The gate covers the other administrative operations and the transfers, without a list of them. An export checked its token before it pinned
its version, and now checks it afterwards.

## Tests

`replaced_owner_answers_nothing_from_its_old_state` and `replaced_owner_does_not_enforce_a_removed_rate_limit`. Both failed before.

## Cost

`RATE_LIMITED`, `cancel`, the abort of a transaction and the answer for a lost stream wait for one request to the store, which they share with reads.
