# The link scheduler

## Problem

A review of the mechanisms in `congestion.md` found that they failed in the case they were written for:

- The base latency was the minimum of 30-60 s, so a standing queue became the base. The log then doubled its bytes.
- The pacer's floor was the waiting checkpoint bytes over 4 s, so it sped up on a slow link. On loopback it sat at
  64-144 MB/s, and commits were refused while cores were idle.
- A timer returned window permits after 1 s: 94 blob uploads were sent and none completed.
- Reads set the log's timeout. With PUTs 100 ms slower than GETs, 30 commits took 91 uploads.
- Any success opened the slot window for 64 more uploads.
- A refused deletion blocked the segment loop, until no commit succeeded.

## Design

Jitter makes some log uploads late, and a queue makes all of them late. So the signal is a run of late uploads, against
the 75th percentile of uploads that no bulk transfer overlapped. Bulk bodies are sent by chunk and can pause at once.
The link is busy from the last punctual upload before a queue to the first one after it, so the bytes sent in between
measure its capacity without any acknowledgment of the bulk transfers.

A busy processor or a slow store gives the same signal and a measurement that is far too low. No single event tells
them apart, but a link reproduces its measurement. So a measurement is probed at once, and trusted three times longer
with each match.

Without a measurement the limit is 64 MB/s plus twice the recent rate. A burst that is shorter than the detection time
of three round trips is never detected, so a limit that only grows would let every segment queue on a 300 MB/s link.

Downloads keep a window, because a receiver cannot pace. It now counts bytes until their request ends.

## What was tried

`upload_control/tests.rs` models the uploads, a FIFO link and the store, and runs 120 s in 50 ms. The standard load there
is 5.6 MB/s of log, as much in repeats, and 16 MB/s of bulk in one burst a second. A disturbance delays all requests by
5-20 ms for 20-80 ms. Each row adds to the previous one, and gives two seeds.

| Version | 7 MB/s link: queueing p99 | 21 MB/s | 4 disturbances a second: bulk MB/s of 300; batches with repeats |
|---|---|---|---|
| Detection from completed uploads; any delay of 1 s becomes the baseline | Over 100 s | 0.7-0.9 ms | 260-307; 32-36% |
| Only a steady delay becomes the baseline | Over 100 s | 0.7-0.8 ms | 263-309; 29-35% |
| Uploads in flight count as late | 5.7-5.8 ms | 0.6-0.7 ms | 111-112; 15-21% |
| The first probes double in 10 round trips instead of 30; a delay below the capacity halves the trust; 85% instead of 90% | 5.6-5.8 ms | 0.4-0.5 ms | 298-301; 55-58% |
| Each queue that reproduces nothing doubles a tolerance | 6.9-7.3 ms | 0.6 ms | 300; 99% |

- A long queue also delays the responses that would reveal it. By the time they came, the whole burst had been sent.
- The third row's collapse showed on processes too. At 15,000 commits/s on a machine with a load average of 66-100, the
  limit fell to 105 MB/s, and the backlog rose from 460 to 709 MB. With the fourth row it stayed at 455-478 MB, at a
  load average of 48. Both runs failed commits, with the node's cores shared with other work.
- On 40 machines the third row saw 0.5-1.4 queues a second per node. On an overloaded store a twentieth of the nodes had
  limits under 2 MB/s. That led to the last row.
- Dropping the limit as soon as a measurement was refuted sent a burst at 64 MB/s whenever noise had spoiled the
  measurement of a slow link: 63-76 ms of queueing at 21 MB/s with one disturbance a second, against 9.6 ms if the limit
  keeps doubling. The tolerance raised that case to 17-19 ms, which is its price.
- Resetting the tolerance only at a confirmed capacity gave 52-72 ms there, and 22 ms on the 7 MB/s link in one seed.

On processes, with one of four links cut to a quarter of its demand, the longest commit took 0.76 s. An earlier build,
whose overdue timers were fixed when a batch was sent, had sent 17 MB for 7 MB of records, and commits waited 2.1 s.
What remains is probably the 5 MB that bulk uploads had already written to their sockets.

With real TCP behind a token bucket of 170 Mbit/s (`bench/fleet/run-on-slow-links`, one node, 500 databases, no imports,
30 s, a busy machine), commit p99 was 22.2 ms at a floor of 14.3 ms, and none failed. With the last row, the run at
15,000 commits/s kept its backlog at about 445 MB, with 250 MB/s of uploads. It still failed 1.6% of its commits, for a cause
that was not examined.

## Size

| | Before | After |
|---|---|---|
| Mechanisms | 3 latency trackers, 6 windows, a rate, 4 hedge budgets, congested batching | A queue detector, an upload rate, a download window, one fair queue type, request limits |
| Definitions of "the link is slow" in the store and the log | 4 | 1 |
| Lines in the store's client and controllers, without tests | 848 | 1,530 |
| Named constants there | 32 | 63 |

So the code grew, contrary to the plan. Traffic classes, fairness, capacity measurement and gauges are new, and telling a
link from noise took more rules than expected.

## The log's requests

- At 15,000 commits/s the log thread takes 7.5% of the node's CPU. Its profile is flat: copying into sockets 10%, CRC64 4%,
  and signing about 2%. A hand-written S3 client would gain about 1% of the node, so it was not written.
- Confirmations are 1.25 ms apart instead of 0.25 ms: 637 GETs a second at an offered 20,000 reads/s. Log uploads already
  confirm the reads that began before them, but under load some read is always newer than the last upload, so they save no GET.
- The eager repeat stays. By arithmetic, sending it one batch later would save a quarter of its bytes and put p99.9 at
  the limit of 18 ms. It is now dropped whenever less than a third of the link is free.
- A segment waits for 16 slots, 256 KiB or eight periods. Twenty commits, each in its own period, had written 22 segments.

## Open

- If the log alone needs over 90% of the link, a queue drains so slowly that it passes for the store's latency, and probes
  add to it. Only the slot window of 8 and the shedding of load end that.
- An idle node has one latency sample a second, so it detects a queue only after seconds.
- A sudden drop of the capacity is noticed after about 35 ms, and what was sent meanwhile cannot be recalled.
