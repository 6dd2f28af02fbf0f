# Usage totals

A platform must bill its tenants, and a tenant that kept four cores busy changed no counter. The totals must survive moves and the last node's drain,
never count twice, and be listed for millions of databases, also deleted ones.

## Where they are stored

| Option | Result |
|---|---|
| In each commit's record | Misses reads and rollbacks, and enlarges the commit path |
| Only in snapshots | A crash loses 40 s, and a move takes no snapshot |
| A record of totals for each used database, every 5 s | Built and replaced. Takeovers, listings and the archive carried it with no code of their own. But a read then changed its shard: a record, a segment, a snapshot and a new catalog entry. The database stayed loaded for a minute, so a scan exceeded the idle budget, and a claim needed its catalog block |
| An object for each shard | 205 writes a second for 1,024 shards |
| In the heartbeat | No further request, but five times the bytes, in the object by which failures are detected |
| Increments in an object for each incarnation | Something must fold them exactly once |
| **Totals in one report for each incarnation** | One write in 5 s for a node, whatever is read |

Those that were not built were rejected on paper. Totals merge by their maximum, so a copy may be applied any number of times, and need never be deleted in time. They pass through three stages, none of which loads a database:

1. *Unlogged*, in memory and in the report. The claim after a failure reads the report beside the sealed node record, and puts its shard's part in the manifest that it writes anyway. So a second failure needs no earlier report. A corrupt report is dropped, with the totals since the shard's last snapshot. A [late one](bugs/lost-and-repeated-usage.md) is added when it arrives.
2. *In the shard*, with any snapshot that something else has caused. A record gets them there at once: for a move, a deletion, a caller who asks for them, and beyond 16,384 databases, which bounds the report at about 700 KB.
   The manifest lists the totals of catalog databases beside the catalog, and the replay of such a record reads no block.
3. *In the catalog*, when a block is rewritten anyway, or once a manifest lists 128. A request may still be reading the old block then, so its totals stay in memory for one more round.

The archive has no reports. A recovery has the totals of each shard's last snapshot or record, which include all that a billing job has seen.
That once failed: a snapshot or a claim stores totals without a record, and its base reaches the archive later, while the complete time depends only on the records.
So a call in that interval logs the totals that the shard has in memory, a listing once for each manifest. Waiting for the base would make billing depend on the archive.
A listing still misses totals that have reached the catalog and left the memory before their base was stored.

A burst of records once looked like a surge of the load to the failure rule, which then found no slow node. So the excess is logged 32 times in a period, and that rule leaves these records out.

## Counting once

The engine reports a request's work to its meter, and the node adds it to the shard only when the response may leave. An attempt that ends with `Moved` is dropped, since the next owner runs it again.
That happens while the request still delays a move, and stopping a shard logs the rest under the same lock, so a grant covers it. A response from a receipt has no meter.
A database's description and the listings log what is pending and wait for it. Otherwise a crash would lower a total that a billing job has seen, and the job would take that for a reset.

## CPU time

| Option | Result |
|---|---|
| The thread's clock around each job | Its two system calls had 1.8% of a saturated node's commits |
| Wall time for jobs under 0.5 ms | Built and replaced. A job of 30 µs that is preempted or blocked for 400 µs is billed 14 times |
| Scale wall time by the thread's measured ratio | Right in sum, but a tenant that blocks pays for the others |
| **Measure one short job in 32, and count it 32 times** | Unbiased for each tenant. The standard error is 6% at 10,000 short requests and 0.6% at a million, by calculation |

The sample is drawn before the job runs. A thread that has begun no job for 2 ms measures the next one exactly. A job of over 0.5 ms reads the clock at its end,
and subtracts a reading that was at most 0.5 ms old at its start, as if the thread had computed since.

## Cost

At 40,000 reads a second on 2,000 databases and 6 cores, the functions of this feature and the thread's clock had 1.0% of 40,000 `perf` samples. That leaves out their share of the entry into system calls, which had 0.3% for all callers,
and of the monotonic clock, which had 1.1%.

The other figures are from the design with periodic records and wall time. Release builds with and without usage and replicas, under callgrind, with 16 clients on 16 databases of one node. The counts are instructions for each request.

| | Without | With |
|---|---|---|
| An update of 1 KB: its task and its SQL job | 101,469 | 102,849 |
| The whole process, in runs of 29 s | 171,168 | 171,997 |
| A read of one row: its task and its SQL job | 56,329 | 58,335 |

The process needs at least 107,000 for a read, more in a slower run, so the 2,000 are up to 1.9%. About 450 of them are in the functions of this feature; the rest was not traced. Callgrind does not see the two system calls. A record takes about 11,000.

`flotilla-load long-tail --local 1 --databases 2000 --active 400 --commit-rate 300 --import-concurrency 0 --tail-databases 200000 --duration 150s --node-flags "--shard-count 25 --disk-cache 1GiB --core-count 4 --history-retention=1m"`
reads 400 idle databases a second, each of which then passed through the manifest. In one run of each build on a saturated machine, uploaded bytes for each payload byte rose from 3.16 to 3.45, and store writes for each commit stayed at 1.04.
