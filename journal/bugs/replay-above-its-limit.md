# A takeover of compressible commits held over twice its limit

Found by an independent model tester of storage. Thirteen of fourteen nodes were killed after commits of repetitive text. The survivor's
inherited bytes rose to more than twice their limit.

## Cause and fix

A replay reserved four times its compressed records, and then charged the decompressed pages by force. Each record now extends the reservation before it is applied.
If that is refused, the replay frees its pages, and waits for a larger reservation. It cannot wait with its pages, since replays would then wait for each other.

## Twins

One shard above the limit must still be loaded. It may exceed the limit, but only while other shards hold at most a quarter of it. The commands that read a bucket have no limit.

## Test and cost

`replays_of_compressible_commits_stay_within_the_limit`. At the limit, a replay may download its records more than once.
