# A fix raised the limit on inherited bytes

Found by a review of the promises. The fix of [takeovers behind checkpoints](takeover-behind-checkpoints.md) raised the pool for takeovers from 512 to 768 MiB.

## Cause and fix

A commit was charged for its pages and its compressed record. With repetitive rows, a node's whole budget was therefore pages, all of which its successor replays.
Above 19/48 of the budget, a record is now charged at least what its replay takes. Writes stop at 15/16, which then replays into 2/3 of the option, and that is the limit again.
The rule by which large commits yielded to a takeover is gone.

A first version charged every record half of its replay. A node then refused commits of `replays_of_compressible_commits_stay_within_the_limit`, which had fitted before.

## Twins

A replay also reserved its 32 largest blobs, up to 3/4 of the limit, which did not fit beside the other shards in 1 of 32 seeds. It now reads ahead at most an eighth of the limit, or one blob.
A single shard with hundreds of MiB of small records still reserves them all.

## Tests and cost

`a_successor_replays_512_mib_and_admits_small_writes` has the limit. With that limit and without the new charge, 7 of 12 seeds of `takeover-behind-checkpoints` fail.
On real nodes, the takeover behind checkpoints took 1.2 s, and the survivor of 14 nodes inherited at most 509 MiB.

Above 304 MiB, commits that compress well fill the budget as fast as those that do not.

## A full node of 0.4.0

With compressible rows, a node of 0.4.0 holds 7/8 of the option as pages, and an upgraded successor replays 2/3. If that is the only survivor, the remaining shards wait for its snapshots.
The successor could serve them sooner only by exceeding its limit, which is the bug above, or by replaying each database on demand, which was not built.

The scenario `takeover-from-older-release` emulates 0.4.0 with a larger budget. It passes since [a later fix](takeover-waited-for-a-snapshot-after-moves.md).
