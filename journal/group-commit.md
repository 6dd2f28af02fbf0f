# Group commit

## Problem

A store request takes 5-10 ms, and one in 1,000 stalls for 300 ms. The log must be acknowledged in order, so
a stalled upload holds back the 100 batches behind it: at 333 batches a second, a tenth of the time. The
budget is 0.25 store writes per commit, so one upload per commit is out as well.

## What prior work taught

- SlateDB batches writes into a log and acknowledges in order. On the test store it shows exactly this:
  p99 226-266 ms with stalls and imports, and 21 ms without.
- One PUT per commit has the floor's p99, but each stall reaches a client, and it costs four times the budget.
- libSQL's bottomless storage once skipped a failed upload, and the fix buffered without a limit. So an entry
  is never withdrawn here, and the log has a byte limit at which writers wait.
- Litestream uploads per database, which is CPU-bound at 2,000 databases. The batch has to be node-wide.

## Policies

One node with the standard workload on an 8-core guest that also ran the store and the generator; three
alternating runs of 40 s; ranges in ms. The two stall rates ran on different guests. Commit `7ebcda6` has the
first two policies as switches. The others are values of `--eager-repeat-count`.

| Policy | Stalls 0.1%: p99 | p99.9 | Stalls 1%: p99 | p99.9 | Bytes per payload byte |
|---|---|---|---|---|---|
| Acknowledge in order | 246-285 | 311-314 | 310 | 314 | 2.6 |
| Second PUT of an overdue slot | 14.9-16.7 | 22.5-24.1 | 21.8-23.6 | 27.3-32.5 | 2.6 |
| Repeat overdue records only (0) | 14.7-15.9 | 21.4-24.0 | 22.8-23.2 | 27.1-32.1 | 2.6 |
| **Also repeat each record in the next batch (1)** | 14.5-15.0 | 15.9-16.5 | 14.3-14.5 | 16.3-16.9 | 3.4 |
| Repeat every unconfirmed record (9) | 15.0-15.4 | 16.1-16.8 | 14.5 | 16.4-17.2 | 4.5 |

The starting design repeated everything, because its model has no transfer time. The second and third copies
leave 6 and 9 ms late, when the first has nearly always arrived, and they make every batch slower. One copy
gives all of the protection. Hedging reacts only after 11 ms, so it cannot meet either tail target.

"Overdue" is 9/8 of the 90th percentile of recent requests, so other stores need no tuning;
`docs/performance.md` has those runs, and the curve of the interval against cost.

## When a batch leaves

The first version sent a batch 3 ms after the previous one. Timer latency made that 3.2 ms, and a record that
arrived just after a send waited all of it. Now a batch stays open for a delay after its *first* record, and a
controller sets the delay so that the mean interval is 3 ms. The gap without records is then free: at
1,500 commits/s the longest wait is about 2.3 ms, and a lone commit leaves at once.

At 15,000 commits/s, batches filled their 128 KB with new records, left no room for repeats, and p99.9 was
27-30 ms. With a limit of 64 KB of new records it is 19-21 ms, for 0.087 writes per commit instead of 0.061.
Both changes were measured together with smaller thread pools (`commit-path.md`), not each by itself.

## The roofline, and closing a batch by its count

A Monte Carlo model has Poisson arrivals, records of 1-8 KB, the standard store, acknowledgment in order and repeats, but no processor time. Each row has 2,000,000 commits at 1,500 a second.

| Policy, one bucket | Batches per commit | p99 (ms) |
|---|---|---|
| No wait | 1.0 | 10.1 |
| Every 3 ms | 0.222 | 12.84 |
| **A delay after the first record** | 0.223 | 12.48 |
| The eighth record, or a longer delay | 0.221 | 12.51 |
| The sixth | 0.221 | 12.64 |
| The fifth | 0.210 | 13.54 |

So at the standard load a count only harms: it spends requests on bursts, whose records have hardly waited. The roofline for this budget is 12.5 ms on one bucket and 12.7 on three, plus the floor's 0.35 ms.
Acknowledging in order costs nothing at p99, because a record that waits for an earlier batch arrived after that batch had left.
Timing the delay from a request's arrival at the node, so that slow executions wait less, changed the model's p99 by 0.02 ms, and was not built.

A count serves high rates. The limit of 64 KB took 0.086 writes per commit at 20,000 commits a second, and never shortened the wait of small records. Now 16 records close a batch, at most six times in an interval, and so do 112 KiB.

| Limit, in the model | 15,000/s: batches per commit | p99 |
|---|---|---|
| 64 KB | 0.066 | 12.53 |
| **16 records** | 0.063 | 12.58 |
| 128 KB | 0.034 | 14.58 |

The model's records are smaller than real ones, so the real gain is larger: a closed loop at 8,500 commits a second had 0.068 writes per commit in all.

## How early to repeat

A record is repeated in the first batch after a threshold, which is the lower quartile of the uploads. These rows are the real batcher on the model's store with 0.5 ms more latency, for 1,000 s.

| Threshold, one bucket | p99 | p99.9 | Log bytes per new byte |
|---|---|---|---|
| **7.0 ms**, with repeats limited to half of the new bytes | 13.05 | 17.25 | 1.44 |
| 6.0 ms, without that limit | 13.1 | 16.55 | 1.62 |
| 5.6 ms | 13.1 | 15.9 | 1.75 |
| 5.0 ms | 13.1 | 14.9 | 1.89 |

The request path adds about 1.5 ms, so a p99.9 under 17 ms needs the last row. That is 0.37 more bytes per payload byte, where long runs already upload 3.17 of the allowed 3.2. The two targets conflict,
and the default keeps the bytes. `--eager-repeat-count 1` makes the other choice.

With three buckets up, the quorum already hides a stall of one. These rows are the model with 2.2 ms between zones, at a stall probability of 0.01.

| Threshold, three buckets | p99 | p99.9 | Log bytes per new byte |
|---|---|---|---|
| A bucket's lower quartile | 14.04 | 14.84 | 1.27 |
| **Midway to its ninth decile** | 14.00 | 14.89 | 1.05 |
| Its ninth decile | 13.99 | 16.34 | 1.00 |

With a bucket down, the threshold returns to the quartile, which is worth 4.5 ms at p99.9. Repeating every record then would lower the p99.7 from 19.2 to 14.9 ms, for 36% more log bytes.
It was not built, because the survivors' links already carry half as much load again, and the p99 does not change.

## Diffs against page images

| Record | p99 | Bytes per payload byte | CPU per commit |
|---|---|---|---|
| **Changed byte ranges** | 14.0-14.2 | 3.4-3.6 | 725-806 µs |
| Page images (`7ebcda6`) | 14.7-14.8 | 6.6 | 712-772 µs |

Images would let a successor replay without base pages. Lazy replay gives the same: a diff whose base is in a
layer is kept until the page is first read.

## Large records

The design's limit of 256 KB for inline records would add 5 ms to two batches. Records above 64 KiB go to blobs
instead, and cost their own database a second round trip. This was chosen by that arithmetic; `interference.md`
has the flood that tests it.

## Other rules for closing a batch

A model of 1,500 Poisson arrivals a second, three zones and 333 batches a second compared the timer from a batch's first record with rules that weigh every record's wait.

| The batch closes when | p50 | p99 | p99.9 (ms) |
|---|---|---|---|
| Its first record has waited for a fixed time | 11.47 | 14.79 | 15.63 |
| The sum of exp(wait / 0.5 ms) over its records reaches a bound | 11.41 | 14.74 | 15.59 |
| The same with 2 ms | 11.25 | 14.87 | 15.94 |
| The first rule, with 400 batches a second | 11.16 | 14.34 | 15.15 |

So no rule gains more than 0.05 ms at p99 for the same number of PUTs, and none was built.
