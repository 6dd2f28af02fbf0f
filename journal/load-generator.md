# The load generator

All timings are from a 32-core virtual machine that was busy with other work (load average 20-90).

## Checking updates in an open loop

An open loop sends overlapping commits to one database, so the generator does not know their order,
and an overwritten payload leaves no trace of a lost update.

| Option | Verdict |
|---|---|
| One request at a time per database | Not an open loop: a hot database would be limited to one commit per store round trip |
| An audit row per update | Makes every commit a multi-statement batch, and a soak's data would grow |
| `RETURNING version`, to learn the order | Misses a lost update whose version a commit of unknown outcome reuses |
| Updates commute: `version + 1`, `history + term` | Chosen: constant state per row, and plain requests |

Only the last was built. Commits of unknown outcome turn the check into a subset sum. With 32-bit
terms, the search is limited to 16 per row, beyond which chance matches become likely; such rows are
checked by count and reported. In an overload with 20,222 timeouts that was 74 of 58,172 rows.

## Scheduling

Tokio's timer rounds up to a millisecond, a quarter of the latency budget above the floor. At 1,650
requests a second, one run each:

| Timer | Lag p50 | Lag p99 |
|---|---|---|
| One timer thread that wakes the sending threads | 90 µs | 180 µs |
| A timerfd in each sending thread's epoll set (chosen) | 60 µs | 200 µs |

Against a stub server, 30,000 commits a second took 2.4-2.6 cores, 55% of it in the kernel, with a
lag p99 of 240 µs. The profile has no large item left in user space.

One thread per 5,000 requests a second was too few. Such a thread is about 45% busy, and when the
machine was oversubscribed (load average 71) it fell 2 s behind. The default is now 2,500, and the
summary warns when the lag p99 exceeds 1 ms.

In the first overload run the lag p99 was 1.3 s, with 15,000 connections to one node, and a new one
for every timeout. The likely cause is the search for an ephemeral port. With a limit of 10,000 per
node and no TIME_WAIT it was 9 ms. Both changes were made together, and the node's build differed.

## Measurements that were wrong at first

- The first cold queries had a p50 of 9 ms, less than fetching 1 MB takes. The restarted nodes had
  prefetched the databases, because the set-up had just written them. The scenario now waits out the
  prefetch window, and reports the fetches per access so that a warm run shows.
- With snapshot uploads throttled below the write rate, the cluster never rebalanced between
  takeovers, since a move needs a snapshot. The throttle is now lifted for that time.

## Takeover time from outside

Waiting for the workload to reach every database would measure the Zipf tail, where a database gets
one commit in 11 s. So the scenario probes each active database at the fault. The longest ordinary
commit through the survivors is a good substitute where the generator does not control the fault:
957, 1,317, 1,497 and 1,697 ms, against 958, 1,325, 1,533 and 1,716 ms by probes.
