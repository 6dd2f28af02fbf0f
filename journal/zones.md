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

The simulator catches eleven mutations of these rules. A bucket that is emptied while its connections survive remains excluded by the manual.

## Options

| Option | Result |
|---|---|
| The old seal in each bucket | Loses commits, by the fourth rule |
| Read the identity after each request | Also covers surviving connections, but a model of the latency gave a p99 of 21.8 ms instead of 12.7 |
| Two copies, and the third when one is late | Saves a third of the PUTs. The model gave a p99 of 13.6 ms, and 19.3 instead of 12.8 at a stall probability of 0.01. Built in `c12ac2d` and removed in `fd9aed0`; no measurement of it is recorded |
| **All three at once** | Chosen |

## An independent check

A model that had not written the code recorded 242,518 operations on real processes, in 101 rounds of faults, and found no violation. The faults were a killed zone whose bucket restarted empty and was replaced,
a paused zone, an isolated owner that reached other buckets than its sealers, two buckets down, and outages of the main bucket. One run had read leases.
On a saturated machine, the other zones served again 0.4-3.9 s after a zone's loss in the first run.
