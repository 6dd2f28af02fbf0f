# A cold start waited for 64 rounds of listings

Found by an independent model tester of the unreleased [check for outdated manifests](outdated-manifest.md). With listings that took 100 ms longer, the only node of 1,024 shards needed 8.0 s to serve again after a kill, against 1.2 s in 0.4.0.

**Cause.** Each claim of a cold start lists its shard's packs, and a node had at most 16 such listings in flight.

**Fix.** Claims have the same limit for listings as for PUTs, which is 112.

**Twins.** A node that restarts beside running peers lists the packs of its orphans, and has the same limit.

**Test and cost.** The scenario `cold-start-with-slow-listings` took 7.9 s without the fix. A cold start may open 96 more connections to the store, and still takes ten rounds of listings more than in 0.4.0.
The tester's script now measures 2.0 s, and 4.8 s instead of 22.1 s with listings of 300 ms.

## Throttled listings

Found by an independent model tester of this fix. While the store accepted 100 listings per second, the same restart took 10.3 to 11.2 s, against 0.7 to 3.4 s in 0.4.0 and 1.0 s without the limit. No data is lost.

**Cause.** The fix raised the concurrency of the listings, but a cold start still made one for each shard.

**Fix.** If most shards have no known owner, a node lists all packs once, while it reads the logs. The claims of the next 5 s use that listing, and later ones make their own, since a pack may be newer.
Its pages are sequential, so after 1 s it is cancelled, and each claim lists its shard.

**Tests and cost.** The scenarios `cold-start-with-throttled-listings`, `large-cold-start-with-slow-listings` and `undone-snapshot-and-large-cold-start`.
The tester's scripts now measure 1.1 s with the limit, and 1.5 s with slow listings. A cold start on a large bucket takes up to 1 s longer.

## Still open: a large bucket with throttled listings

If all packs cannot be listed within 1 s, the restart takes 11 s in the simulator. A longer timeout would delay every large bucket on a store without that limit.
The scenario `large-cold-start-with-throttled-listings` is expected to fail.
