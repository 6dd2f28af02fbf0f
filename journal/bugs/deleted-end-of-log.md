# Batches that were deleted before the seal went unnoticed

Found by an independent model checker, see [the independent check](../independent-check.md). The last log objects of a killed node were deleted before a successor sealed its log. Acknowledged commits
vanished without an error, and `verify` found no problem.

## Cause and partial fix

Only later batches referred to a batch, so a deleted end looked like one that was never uploaded. Each heartbeat now states the last durable LSN, in an optional field that
older releases skip. The sealer, the commands that read a bucket and `repair` treat a missing entry up to that LSN as damage.

## Still open

Batches after the last heartbeat, about a second of commits, have no such reference. Two ways to close that were considered and not built:

- A second object for each batch, before its acknowledgment, doubles the latency or the number of PUTs, and whoever deletes the batch can delete that object too.
- Watchers could learn the LSN from pings. That leaves 100 ms, and nothing for a single node or after all nodes have stopped.

The store is the only durable copy, so no reader can detect the deletion of all objects that were written after some time.

## Tests and cost

The scenario `deleted-log-end`. `deleted_batches_after_the_last_heartbeat_are_an_error` is expected to fail. A seal makes one more GET, beside its others.
