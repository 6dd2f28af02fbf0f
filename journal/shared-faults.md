# Faults of the environment

A store stall, a DNS failure, a thread limit and failing deletions each caused an outage through our own reaction.
All figures are from debug builds on a machine with a load average of 45 to 75.

## Readiness

`/health` failed on all nodes together in a store stall. Behind `haproxy.cfg`, a stall of 8 s failed 70 of 100 writes.
But leaving the balancer is also what restores p99 when one node has a starved processor.

| Option | Verdict |
|---|---|
| A node fails the check only if it finds itself in a minority | Rejected. A node that is cut off cannot count, and only the balancer sees all nodes |
| `backup` servers | Rejected. They apply only when no node is left, so the first to recover gets all traffic |
| An agent check with a weight | Rejected. It needs another port, for one product |
| `Connection: close` on a slow node | Not built. It helps behind a Kubernetes Service, but adds handshakes to a starved processor |
| A second check, which the balancer ignores when most nodes fail it | Chosen: 0 of 100 writes fail |

The second check is a parameter, because 0.2.0 ignores it and gives the strict answer. So one balancer file works throughout
an upgrade. The cost is that a Kubernetes Service no longer avoids a slow or cut-off node. Warnings replace what `/health` told
operators. They travel in the body of the existing readiness reply, which needed no new message.

A node that reaches neither the store nor a peer now [fails `/health` too](bugs/isolated-node-stays-ready.md).

## DNS

`hickory-resolver` caches by TTL and needs no thread, which `getaddrinfo` does. It serves no stale answer, so a map holds
the last one, and a new connection never waits for the refresh. After an address changes, one more connection uses the old one.
With the map bypassed, the test fails at the first reconnection. NSS modules no longer apply to the store's name.

A node ran in its own network and mount namespaces, with a name server on loopback that stopped answering, and one sequential writer.
Before, 376 writes succeeded and 4 timed out in 20 s. Now all 60,759 writes of ten minutes succeeded.
After the first lookup had moved to `getaddrinfo`, a repetition had 64,235 writes, no failure and 392 unanswered queries. The slowest write took 33 ms.

## Deletions

Of 5,000 keys, 3,271 remained after 5 s with 1% of keys failing, and 3,250 with requests of 700 ms. Backing off only when most
keys fail fixed the first, and eight requests at a time the second. Always overlapping was rejected: on a fast store it
is a burst of 2,000 writes against the rate limit that the log needs.

## Thread limits

`pids.max` alone misses `RLIMIT_NPROC`, cgroup v1 and a pod's limit that the container cannot see. So a job starts only while another thread
has no job, and a thread counts only once it runs. `pids.max` still lowers the job limit, to leave threads for other pools.
`/metrics` is rendered in a job, so it still waits at the limit.

With `prlimit --nproc=60`, 120 cold reads and page GETs held for 10 s, `/version` took 8.0 s before and 2 ms after, and the log had 9,078 and 11
warnings. The 53 reads that had a thread exceeded the statement timeout.

## The fetch wrapper

Repeating every request that takes a second would run slow queries twice, so the wrapper probes the owner instead. A write
that was sent can be repeated only with an `Idempotency-Key`, which now costs each write a receipt. That cost was not measured.
With a frozen owner, requests finished after 1.3 s, and the takeover after 0.8 s.

The test first followed a store stall in the same cluster, and took 4.8 s. So did a plain client: a takeover a second after a
store stall is that slow. The test has its own cluster now.

## WebSockets

A fixed quiet time before the close would always hit a client whose pause has that length, and would depend on the round trip.
So a draining socket measures its client's longest pause, and closes a quarter of that time after a response.

With 120 clients, two drains and pauses of 300 ms, four runs failed 11, 21, 0 and 1 writes before, and none after. With pauses of 100 ms,
one run failed 20 before, and four runs 12, 0, 0 and 7 after. In the last, the clients' timers were 30 to 45 ms late, so their process had probably not
run between the close and its next request. A client without pauses still loses one request.
