# Usage totals

A platform must bill its tenants, and a tenant that kept four cores busy changed no counter. The totals must survive moves and the last node's drain,
never count twice, and be listed for millions of databases, also deleted ones.

## Where they are stored

| Option | Result |
|---|---|
| In each commit's record | Misses reads and rollbacks, and enlarges the commit path |
| Only in snapshots | A crash loses 40 s, and a move takes no snapshot |
| One object of increments for each incarnation | No shard is touched by reads. But a listing must merge all of them, and something must fold them exactly once into a sorted structure: a second catalog |
| **A record of totals for each used database, every 5 s** | Takeovers, moves, the catalog, listings, deletions and the archive carry it with no code of their own |

The first three were rejected on paper. The price of the choice is that a database that is only read still changes its shard: one snapshot in a period, and a new catalog entry.
The writes are bounded by shards and time, not by reads.

The first version logged all databases at once, which made one batch. Two simulated scenarios then failed: the failure rule took each burst for a surge of the load, and so never found
a slow node. Turns by shard still failed one seed of nine, since a node with few shards logged unevenly. The databases now take turns by their random ids, and the rule's count of the load leaves these records out.

Such a database cannot be evicted meanwhile, so a scan holds its rate times about a minute of them. That is open. Eviction first took the most recently used database in their place, which the simulator found;
it now counts them as leaving. Records of increments, folded into the catalog without loading its databases, would remove the cost.

## Counting once

The engine reports a request's work to its meter, and the node adds it to the shard only when the response may leave. An attempt that ends with `Moved` is dropped, since the next owner runs it again.
That happens while the request still delays a move, and stopping a shard logs the rest under the same lock, so a grant covers it. A response from a receipt has no meter.
`Describe` and listings log what is pending and wait for it. Otherwise a crash would lower a total that a billing job has seen, and the job would take that for a reset.

CPU time was first the thread's clock around the blocking job. Its two system calls had 1.8% of a saturated node's commits. Wall time needs none, but would bill a tenant for page fetches and for its neighbours.
So only a job of under 0.5 ms counts its wall time. A longer one reads the clock at its end, and subtracts a reading that was at most 0.5 ms old at its start, as if the thread had computed since.

## Cost

Release builds with and without usage and replicas, under callgrind, with 16 clients on 16 databases of one node. The counts are instructions for each request.

| | Without | With |
|---|---|---|
| An update of 1 KB: its task and its SQL job | 101,469 | 102,849 |
| The whole process, in runs of 29 s | 171,168 | 171,997 |
| A read of one row: its task and its SQL job | 56,329 | 58,335 |

The process needs at least 107,000 for a read, more in a slower run, so the 2,000 are up to 1.9%. About 450 of them are in the functions of this feature; the rest was not traced. Callgrind does not see the two system calls. A record takes about 11,000.

`flotilla-load long-tail --local 1 --databases 2000 --active 400 --commit-rate 300 --import-concurrency 0 --tail-databases 200000 --duration 150s --node-flags "--shard-count 25 --disk-cache 1GiB --core-count 4 --history-retention=1m"`
reads 400 idle databases a second, each of which now passes through the manifest. In one run of each build on a saturated machine, uploaded bytes for each payload byte rose from 3.16 to 3.45, and store writes for each commit stayed at 1.04.
