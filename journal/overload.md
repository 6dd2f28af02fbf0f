# Overload: a bound on the node's waiters, and the price of a refusal

## Problem

[Admission](admission.md) knew only each database's queue. That left three gaps:

- With 500 busy databases, one turn of each takes 100 ms, and a shedding queue keeps three turns. No rule for one queue can bound that.
- One refusal left for two responses. From 1.5 times the capacity on, the others filled the clients' pools, and accepted commits took 3-7 s.
- A page wait [stopped the queue's clock](bugs/page-waits-disabled-shedding.md).

The target was 85% of the peak goodput at up to four times the capacity, with a p99 under 100 ms and no timeout. **It is missed.** Up to twice the capacity nothing times out, and the median is 20-45 ms in most runs. At four times, small commits still time out.

## Design

The node counts the requests that wait for the processor, from a job's submission to its start, and those that wait for a fetch. Placement reads the same waits.

| Question | Rule |
|---|---|
| When is a resource overloaded? | Its waits exceed their unloaded time by 5 ms, and its backlog has grown for 2 s to over 200 ms. Or the databases' queues refuse one request in 32 while the processor is saturated |
| How many may then wait? | Its rate times 15 ms, plus 1.5 unloaded round trips for pages. The time rises to 100 ms while the resource has slack |
| Who is refused? | A database's limit is inverse to its requests of the last 3 s. One with under half of the mean has none, and its jobs overtake the others' |
| When does it end? | With fewer than one refusal in 32 |
| What is spared? | Open transactions; an outage, in which no wait ends; 7 s of growth after a claim or with a cold cache |
| How fast do refusals leave? | 2,500 a second for each core, which throttles clients that retry at once. While over 1,024 wait, six more with each response. If that fails for 15 s, the node keeps its goodput instead |

The clock's pause and the rule that overlapping requests make a database busy are gone. A small request without a key, a session or a baton is refused before its handler, if its node is the owner.

## The limit

With a refusal at `r` times the cost of a commit, the goodput at `k` times the capacity is `(1 - k r) / (1 - r)`. So 85% at `k` = 4 needs `r` under 0.05.

| On one core, over loopback | µs | `r` | Goodput at 2; at 4 times |
|---|---|---|---|
| An update of 1-8 KB | 150-210 | | |
| A loop of `epoll_wait`, `read` and `write` in C, at 20,000 requests a second; five runs | 19-20 | 0.10 | 89%; **67%** |
| A refusal before this change, and with the first bound | About 40 | 0.2 | 75%; 25% |
| A refusal before its handler | 22-40, at 20,000 a second | 0.13-0.19 | 77-85%; 30-55% |

So no server that answers each request meets the target here. In a profile at 19,000 refusals a second, `writev` took 31% of the core, nearly half of it to wake the client. The early check took 8.5%, and SQL 15%.
Commits that cost over 500 µs leave room for it. That was not measured.

## Figures

One node on one core, 500 heavy databases over at most 10,000 connections, and 200 light ones with 110 requests a second. A closed loop of 512 clients measured the capacity just before each overload of 16-24 s.
Results are from 8 s into it. The builds had no link-time optimization. **The host had a load average of 18-120 on 32 cores, and the capacity varied between 2,100 and 6,900 a second, also within a run.**
So the shares are rough, and often too low. Each entry is one run.

| Offered | Build | Goodput, % of the capacity | Accepted p99 (ms) | Timeouts |
|---|---|---|---|---|
| 1.2 times | Before | Not measured; 95 | 6,701; 1,282 | 0 |
| | After | 67; 69; 88; 83; 110 | 89; 70; 103; 138; 111 | 0 |
| 2 times | Before | About 98 | 6,734 | 0 |
| | After | 35; 37; 26; 49, and 42; 74 shortly before the last changes | 1,560; 183; 2,883; 271, and 80; 58 | 0 |
| 4 times | Before | 84 | 9,437 | 326,199 |
| | After | 33; 49 | 9,568; 9,895 | 122,943; 248,002 |
| 2 times, three retries at once | After | 41 | 9,994 | 60,702 |

No light request failed in these runs, and light tenants had recovered when the overload ended. Their p99 was 25-32 ms at 1.2 times, and up to 1.3 s above that, against 82-243 ms before.
**From twice the capacity on, the node trades much goodput for quick refusals, and more than the table of costs explains.** Part of that is the host: compression took 3.3, 4.9 and 6.7 µs for each commit in three profiles.
Another part may be that each oldest refusal submits an empty job to look for a spare thread, which takes a request's turn. An overloaded node now waits 20 ms before that, unlike in the table. Two runs with it at twice the capacity had 60% and 48%, and light p99s of 63 and 88 ms.

Bound by misses, one database of 600 MB on two cores with a cache of 128 MiB served 2,600 updates a second across zones. At four times that, it accepted 1,100-2,000, with a median of 110 ms, or two misses, and no timeout or failed light request.
The generator was up to 1.3 s late. With 500 databases that outgrew their cache at 5,000 commits a second on two cores, half were refused and none timed out.

The first seconds have a p99 of 2-3 s, and then a dip in which the node refuses its backlog.

### On a quiet machine

`0131dae1` alternated three times with 0.5.0, without link-time optimization, with an overload of 40 s. The four cases ran side by side, each on eight cores of its own. [Performance](../docs/performance.md#overload) has the table.

- With three retries at once, twice the capacity gave 39-49% against 67-71%, and both builds timed out.
- No light request failed, where 0.5.0 failed up to three. Their p99 was 19-21 ms at 1.2 times (0.5.0: 53-113), and 49-119 ms at twice (74-94). **At four times it was 410-710 ms, against 69-107.**
- 0.5.0 had 98% at twice the capacity only in the noisy runs above. It now reached 77-92% even at 1.2 times, so the closed loop probably overstates the rate that a node sustains beside its snapshots by about a quarter.
  By the first two rows, a commit then costs about 220 µs and a refusal 50 µs, so refusing all of the excess at four times would take more than the core.
- In one local run at four times, the node was no longer saturated after 16 s: it had 1,500 connections, and served 2,700 requests a second. The generator's requests probably expired in its pool as they were sent, and closed their connections. That was not confirmed.

## What failed

| Option | Result |
|---|---|
| Only the bound, with the old rate of refusals | Accepted commits still took 1.1 s at the median, in the client's pool |
| No delay of refusals | At four times, 12-23% of the goodput, and 1 s for light tenants: 16 tasks overtake each job |
| New refusals bypass a full queue, ten for each response | 27%, and 1.1 s for light tenants, for the same reason. With six it was no better than one queue |
| Polls for I/O every 3-4 ms while jobs wait, for larger batches | No gain in five runs. With 4 ms, some light requests took 4-7 s |
| A burst of 16,384 connections without pacing (`9baf2a10`) | Light tenants took 1-1.4 s at the median while the overload began, against 11-40 ms |
| Three refusals for each response, given up after 5 s (`9baf2a10`) | At twice the capacity the node gave up before it had refused its first backlog, and 1,957 requests timed out |
| A fixed wait of 10 ms (`21d2a336`) | A survivor at 90% of its core refused 230-500 requests a second for 27 s, because forwarded requests arrive in bursts |
| Usage from served requests alone; a mean from every sample (`21d2a336`) | 34-50 light requests failed in each run. While a backlog drains, only light databases are admitted, and so became the mean |
| Any queue's refusal starts the node's overload | A closed loop then stayed overloaded at a third of its goodput |
| Low priority after two overlaps | A closed loop over equal databases had a p99 of 0.6-1.2 s and refusals. By usage it has 0.2-0.4 s and none |

A wrong guess was that the handler made refusals expensive. The kernel and cold caches do.

## Known limits

- At four times the capacity for small commits, and at twice with immediate retries, heavy tenants time out in their own pools. For the first 15 s the goodput is then lower than it was before this change.
- A fixed number of clients that has once overloaded a node keeps it so, while they ask for more than it serves.
- A forwarded request, one with a key and one on a WebSocket get the slower refusal. A node does not refuse on behalf of an overloaded owner.
- Catalog reads precede admission, and do not count as page waits.
- Health checks and new connections still wait behind a flood of connections.
- The bound on page waits was only tested in a model: on one or two cores, the processor or a database's 128 fetches were the limit first.
