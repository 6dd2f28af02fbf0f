# After a store outage, Django never sent its later writes

Found by an independent model tester of the engine. A tester of the latest fixes showed that the server can prevent this trigger.

## How it showed

The store paused for 32 s during the commit of `atomic()`. Later writes on that connection reported success, and were never sent.

## Cause

The node waits 60 s for a result, and the client 30 s. Its `TimeoutError` is no `DatabaseError`, so Django does not roll back,
and the client stays in its transaction, buffering every write.

## Fix

The node that receives Django's batch answers `OUTCOME_UNKNOWN` after 25 s. That is an `OperationalError`, after which Django rolls back.
The client's other requests need no limit: outside a commit, an exception of any type leaves `atomic()` through its rollback.

## Cost

A block that takes over 25 s gets `OUTCOME_UNKNOWN`, even if its client has a longer timeout. A shorter timeout, a paused receiving node and a
broken connection still cause the loss: see [stock-client-errors.md](../stock-client-errors.md).

## Test

`stalled_transaction_fails_before_the_timeout_of_the_client` checks the limit with a simulated clock. The tester's script, with the real client
and a paused store, lost both later writes before the fix and none after it.
