# A log on two of three zonal buckets

## Problem

The only stores that commit in under 20 ms live in one zone, and every database is lost with it. On a regional store, a commit takes over 60 ms.

## Design

A slot has one writer and immutable bytes, so it needs a quorum but no consensus. Slots and blobs go to three buckets. Everything else, and every compare-and-swap, stays in the
main bucket. The quorum is in `log`, and a log in the main bucket is a quorum of one of one, so both share their code.

| Rule | What happens without it |
|---|---|
| A commit needs two copies | A stores it, and a sealer seals B and C |
| So does an advance of the slot window | Slot 0 reaches only A, and slot 1 passes the seals in B and C |
| A slot is resolved by a batch in any bucket, or by seals in two | One seal, in C, hides the batch in A and B |
| All buckets share one range of seals | B is sealed from slot 1, and C from slot 0. Slot 1 in A and C is acknowledged and lost |
| A fence is in two buckets before the final swap, and a read needs two without it | The unsealed bucket confirms a stale read |
| A new connection first reads the bucket's identity, and a sealer reads it again afterwards | A and B store a slot. A restarts empty, and the sealer seals A and C |

The simulator catches eleven mutations of these rules. A bucket that is emptied while its connections survive [is not covered](#a-bucket-that-is-emptied-beneath-its-connections).

## Options

| Option | Result |
|---|---|
| The old seal in each bucket | Loses commits, by the fourth rule |
| Read the identity after each request | Also covers surviving connections, but a model of the latency gave a p99 of 21.8 ms instead of 12.7 |
| Two copies, and the third when one is late | Saves a third of the PUTs. The model gave a p99 of 13.6 ms, and 19.3 instead of 12.8 at a stall probability of 0.01. Built in `c12ac2d` and removed in `fd9aed0` |
| **All three at once** | Chosen |

## Measurements

`flotilla-load --three-zones --local 6 --databases 3000 --active 2000` at 9,000 commits a second on 32 cores, one run each. Times are the commit p99 and p99.9 in ms.

| Run | All three | The third when late |
|---|---|---|
| Standard, 120 s | 16.35; 17.86 | 18.82; 25.47 |
| Stall probability 0.01, 40 s | 16.58; 19.46 | 24.90; 28.35 |
| Log PUTs per commit | 0.667 | 0.446 |
| Bytes per payload byte | 5.31 | 4.46 |
| The 30 s after a zone's loss | 60.4; 123.7, over a pause and a later kill | 18.75; 59.65, after one kill |

With all three, a takeover took 2.4 s after a pause and 2.9 s after a kill, and no commit through a survivor failed. On limited links the p99 was 21.06 ms, against 20.42 on one bucket.
Three later runs of 30 s, with 10,000 databases on each node, had a p99 of 16.45, 16.51 and 17.15 ms. So the targets of 16 ms, and of 20 ms with a zone down, are missed.

## The delay between zones is 2.2 ms, not 1

The median commit took 12.9 ms where the model has 9.9, and one bucket showed only half of that gap. The test store adds the nominal 1 ms with a timer that rounds up twice. On a store without latency, it moved a GET's
first, tenth and fiftieth percentiles from 0.12, 0.23 and 0.46 ms to 1.74, 2.17 and 2.90 ms, on a busy machine. Every quorum includes such a request. The store was left as it is, so all figures for zones are about 1 ms pessimistic.

With that delay, the model's p99 is 13.9 ms before any processor time. Short runs on a quiet machine had 16.3-16.7 ms before [the new client](store-client.md) and 16.1-16.45 with it, in three runs each. With one log thread and fewer repeats,
single runs had 16.35 ms, and 16.26 at a stall probability of 0.01, with a p99.9 of 18.1 and 17.98. So those two changes saved processor time and bytes, but no latency that shows, and 16 ms is still missed.
The floor's p99 was 11.0 ms in these runs, against 10.35 with one store. Reads had a p99 of 13.5-13.9 ms, against 11.6-11.8 on one bucket.
A batch interval of 2.5 ms would gain 0.45 ms in the model, for 20% more log PUTs, or $590 a month on each node. It was not made the default.

## The 60 ms after a loss were cold standbys

A run with a pause and then a kill of a zone, at half the standard load, counted the downloads. Prefetches stood at about 80 a second on each node from start to end: two shards at a time, four requests each, 50 ms per request.
That is about what snapshots produce, so standbys never caught up after the first zone's return. In the 6 s after the first loss, commits waited for 444 downloads, and after the second for 2,444.

The limit was meant to bound the bytes in flight, at eight requests of 256 KiB, but most layers have one block of 32 KiB. It now counts blocks. In the scenario `zone-loss-after-return`, the commits above 40 ms fell from 3.3% to 0.23%.
Scaling the limit with the measured latency was rejected, because more downloads raise that latency.

On real processes the p99 after a loss has not been measured again on a quiet machine. On a saturated one, with a seventh of the standard load, a paused zone was taken over in 2.2 s and a killed one in 0.8 s. No commit through a
survivor failed, and all were read back through empty caches. An outage of the main bucket of 10 s, a slow zone and 5 s without two log buckets failed no commit and fenced no node.

A database that was idle before the loss is in no standby's cache, and its first request still takes a round trip to the main bucket.

## An independent check

A model that had not written the code recorded 242,518 operations on real processes, in 101 rounds of faults, and found no violation. The faults were a killed zone whose bucket restarted empty and was replaced,
a paused zone, an isolated owner that reached other buckets than its sealers, two buckets down, and outages of the main bucket. One run had read leases.
On a saturated machine, the other zones served again 0.4-3.9 s after a zone's loss in the first run.

## On a host without steal

At `f3c7588`, six nodes had a commit p99 of 14.6 ms and a p99.9 of 15.7 ms, in one run of 40 s. Three runs of nearly the same build on a host with other tenants had 16.2 ms at best. So most of the difference from the figures above is probably the host, and not the code.
After a zone's kill, five sampled seconds had a p99 of 16.5-18.8 ms. That run was stopped during its final check, after 22,000 of 60,000 databases without a violation.

## Which side of a partition stays

The vote ignored the log, so [a cut-off zone could win it](bugs/cut-off-zone-fences-the-others.md).

| Option | Result |
|---|---|
| Only a probe of the target's buckets before a freeze | Nobody is fenced wrongly, but a cut-off half or majority keeps its shards, and a restarted healthy node cannot join |
| A node without a quorum seals itself | It cannot: a seal needs the quorum. And an outage that all share would end every node |
| A node without a quorum stops its heartbeat | The test for running nodes would miss it, and its idle successors would be replaced every 3 s |
| **The probe, and a field in the heartbeat** | Chosen. A peer needs 16 successes between two heartbeats with that field, so a shared outage replaces nobody. A joining node counts no voter that has it |

The probe adds one round trip to a log bucket to each takeover. On real processes, on a saturated machine, the longest commit after a cut took 3.9 s with four nodes and 3.3 s with two.

## Which bucket a read asks

A read waited 5 s for a bucket that answered other requests. A timeout for each read was rejected again: on a full link all reads are late, and each would be sent three times.
Now one read at a time is hedged, after 200 ms in which its bucket has answered no read. If the hedge wins and the bucket has still answered none, all reads move. On a full link the earlier reads finish first, so nothing moves.
That alone left 21 of 50 seeds of `takeover-beside-slow-bucket` at 5.5 s: a deleted slot is missing in two buckets, and the read waited for the third. A read that has a fallback no longer does.

## A bucket that is emptied beneath its connections

A replaced owner can still acknowledge a commit in this case: its sealer did not reach A, B is emptied after the seal, and the owner reaches A and B but neither C, the main bucket nor a peer. It lasts until its next read of the identity, a second later.
`replaced_owner_commits_nothing_in_a_bucket_that_is_emptied_beneath_its_connections` shows it, and is expected to fail. These fixes were examined, and none was built:

| Option | Problem |
|---|---|
| Read the identity after each upload | The model's p99 is 21.8 ms, above the target of 20 |
| Only if the third bucket has not answered, since three successes prove that no seal exists | Every commit waits for the slowest bucket, and for that read while a zone is down |
| Create each slot in advance, and replace it with `If-Match` | No latency, but twice the log PUTs, $2,930 a month for each node. MinIO has accepted `If-Match` on a missing key |
| Count a bucket only shortly after a read of its identity | It rests on a clock, and idle connections already close after 4 s |
