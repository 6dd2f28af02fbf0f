# Receipt files

## Problem

Receipts for `Idempotency-Key` stayed in memory for 5 minutes, and each snapshot wrote all of them into the manifest. To
bound that, a database could keep 8 MiB, which is 82 small responses a second. The limit was checked before the queue and
without the new response, so 40 concurrent responses of 20 MB made a manifest of 800 MB.

A first guess was that a lock on the key was held across the upload. It is, but only for attempts with the same key:
8 MiB / 300 s / 340 bytes is the whole explanation.

At 5,000 keyed commits a second, a database has about 2 million receipts, and nearly every lookup is a miss.

## Options

Only the last was built; the sizes are computed.

| Option | Why not |
|---|---|
| All in memory, with a higher limit | About 1 GB for one database, and as much to read in a takeover |
| A hidden table in the database | Random keys dirty a further page in each commit, and it shows in exports and size limits |
| Files with a Bloom filter each | A hot shard has up to 150 live files, whose false positives add up. Each is a store read on the commit path |
| Files with 64-bit fingerprints | Twice the memory, to avoid one read in 2,000 at 2 million receipts |
| **Files with sorted 32-bit fingerprints** | Chosen: 4 bytes a receipt, and the position gives the block |

## Design

- A receipt is in its request's record, and is charged to the write budget with it. A takeover or hand-over replays it.
- A snapshot writes it once. No file is merged or rewritten, since all its receipts expire together.
- A claim reads no file. The first keyed request reads the indexes that can have its key. A database with 4 MiB of receipts
  in one snapshot gets files of its own, so its neighbours never read those.
- One limit covers bytes and count, because a receipt counts as at least 1 KiB. It is checked under the lock that adds
  the receipt.
- The manifest keeps the receipts of forwarded requests, which expire by their sender's progress and not by time. Beyond
  64 KiB their responses go to a file too.

## Age

A receipt aged from its logging, so it expired during an outage of 350 s and the write ran twice. Starting the age at
durability is not enough: a client that lost its response just before an outage cannot get it during the outage either. So
the age counts only ticks after which the log was durable and the ownership confirmed. The manifest stores each file's age,
so moves do not prolong it.

With files, the simulator's mutation for this rule was no longer caught: an age now starts after a snapshot, which no outage
lets finish. The scenario had to lose responses before the outage to reach the remaining case.

## Failed writes

A keyed write that failed left no receipt, so a delayed attempt could commit after the client had seen the failure. An owner
cannot tell a delayed attempt from a deliberate retry, since the delay may precede the first node. So a write's first
response with status 200 is now final, at the cost of one log record. This changes the documented "runs again".
