# A fix raised the limit on inherited bytes

Found by a review of the promises. The fix of [takeovers behind checkpoints](takeover-behind-checkpoints.md) raised the pool for takeovers from 512 to 768 MiB.

## Cause and fix

A commit was charged for its pages and its compressed record. With repetitive rows, a node's whole budget was therefore pages, all of which its successor replays.
A record is now charged at least half of what its replay takes. A full budget then replays into 2/3 of the option, which is the limit again. The rule by which large commits yielded to a takeover is gone.

## Twins

A replay also reserved its 32 largest blobs, up to 3/4 of the limit, which did not fit beside the other shards in 1 of 32 seeds. It now reads ahead at most an eighth of the limit, or one blob.
A single shard with hundreds of MiB of small records still reserves them all. A full node of 0.4.0 can hold more pages than its upgraded successor replays at once.

## Tests and cost

`a_successor_replays_512_mib_and_admits_small_writes` has the limit. With that limit and without the new charge, 7 of 12 seeds of `takeover-behind-checkpoints` fail.
On real nodes, the takeover behind checkpoints took 1.5 s, and the survivor of 14 nodes inherited at most 458 MiB.

Commits that compress well fill the budget up to 1.5 times as fast. That is still slower than those that do not compress.
