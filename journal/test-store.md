# The test store: timing and distribution

Every latency target is relative to this store, so its error must be small and never in our favour.
All figures are from a 32-vCPU virtual machine that was compiling at the same time (load average
6-21), over loopback. They are noisy, and each is from one or two short runs.

## Timing

The model gives a small PUT a p50 of 7.5 ms and a p99 of 9.96 ms. Tokio's timer rounds up to 1 ms.

| Timer | p50 / p99, one blocking client | p50 / p99, `object_store` at 1,500/s |
|---|---|---|
| A thread with a condition variable and 1 ns timer slack | 8.09 / 10.63, 8.04 / 10.47 | 7.97 / 10.50, 7.94 / 10.45 |
| The same, waking early and yielding until the deadline | 7.79 / 10.43, 7.82 / 10.44 | 7.88 / 10.47, 8.38 / 15.07 (load spike) |

The first guess, that timer slack was the only error, was wrong: waking an idle vCPU is slow, and a
sleep wakes two (the timer thread, then a worker). The timer now wakes each task early by the running
75th percentile of that latency, which costs about 10% more CPU. Its lateness is 0 µs at p50, 26 µs
at p90 and 93 µs at p99, and it is never early. A 60 s run gave 7.81 / 10.30 ms.

The remaining 0.3 ms is the loopback round trip with its wake-ups: with `--latency none` an idle
client measures 0.34 ms. Subtracting it would make the store faster than its model, so it stays.
With a load average above the core count the floor's p99 rose to 14-18 ms, which is why every
benchmark measures the floor in the same run.

One process carried 15,000 small PUTs/s on about 2.4 cores (floor p99 10.3 ms) and, separately,
1.76 GB/s of 1 MB PUTs on about 1.9 cores.

## Distribution

A fleet sends over 1 GB/s and each node has one endpoint. Placement by hash alone would forward
(n-1)/n of the bytes, which nearly doubles the network traffic; it was not built. Each bulk directory
has a single writer, so its home is the process that first writes to it. A hash-chosen arbiter makes
that choice atomic, and homes never change, so they can be cached forever. A miss is not cached.

An effect at a uniform moment of the whole latency would make a forwarded response late whenever
that moment is within a round trip of the end, which is at the p99. Requests that may be forwarded
therefore take effect at least 2 ms before their end. With three processes and two thirds of the
PUTs forwarded, p50 / p99 was 7.91 / 10.88 ms.

## SlateDB's settings

Without stalls or large writes, flush intervals of 1, 3 and 10 ms gave a p99 of 21.4, 21.3 and
22.1 ms, at about 0.07 requests per commit in all three. Verifying with point reads and no block
cache took minutes, so the benchmark verifies with one scan.
