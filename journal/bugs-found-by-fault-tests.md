# Bugs found by the fault tests

The simulator covers the protocol. The tests on real processes (`testing/README.md`) exist for what it
leaves out: threads, sockets, the HTTP client, signals, the cache file and memory. The checker and the
tests were written from the requirements and the public protocol, before the node could run.

The first run passed 42 of 47 tests, and no history violated a guarantee. Every bug below costs
availability or resources. None lost a commit or gave a wrong answer.

## The checker's design

| Option | Why or why not |
|---|---|
| Search for a serial order, as for registers | Exponential with many unknown outcomes, which fault runs produce by the thousand |
| Each read returns the whole list | No search, but the traffic grows with the square of the run's length |
| **Each write returns its position and a chained digest** | No search, and constant size. The digest shows an entry that was appended to another owner's history |

Real-time order comes from one counter and not from a clock, so equal timestamps in the simulator are
no special case. The unit tests, one of which has a million operations, take 2.3 s.

## Bugs in the product

### 1. Abandoned requests kept a database unavailable for good

Found by random store faults with `--request-timeout 1s`: 120 s after the last fault, the busiest
database still accepted no write, and no log had an error.

A request kept its position in the queue of writers after its caller had timed out. A queued
`BEGIN IMMEDIATE` then got the write lock, although nobody would receive its baton, and held the lock
for the 5 s of the transaction timeout. Meanwhile more callers timed out, so the state sustained itself.
Any client with a timeout below 5 s could cause it.

Limiting the queue timeout to the request timeout was considered, but does nothing for a client that
disconnects. Now an execution has a cancellation token, and a forwarder sends `Abandon` to the owner.

### 2. The same, for the requests of a dead forwarder

A dead node sends no `Abandon`. The hint was one recovery of 19.3 s after an isolation, where all
others took 5 s at most. That run kept no history, so the cause was inferred and then reproduced in
`tenants.rs`. The owner now cancels the requests of sealed senders once a second.

### 3. Memory grew for as long as a store outage lasted

The short outage test passed once bug 1 was fixed. The one of 5 minutes exceeded its limit of 256 MiB
of growth after 61 to 142 s, with the backlog flat at 17 MB. The first guess was the allocator's purge
delay, but with no delay the growth was still about 1.6 MB/s.

Executions that waited for durability, such as for the creation of their database, had no timeout and
held their request bodies. These waits now end when the caller leaves, and the log drops waiters that
have left. In the same test, resident memory levels off at about 350 MB.

### 4. A full cache volume made every page cost several fetches

With `--memory-cache 1MiB`, the cache of fetched blocks was smaller than one block. Once disk writes
failed, each page read fetched its block again and prefetched eight more. `PRAGMA integrity_check` of
8 MB exceeded the statement timeout, and a slow scan beside writes exceeded the request timeout. That
cache now has at least 16 MiB.

### 5. The cache file exceeded `--disk-cache`

1,294,336 bytes with a limit of 1 MiB: a block was written before its insertion evicted another. The
allocator of the file now enforces the limit, and the cache leaves a reserve for blocks being written.

## Can the tests fail?

Seven of the simulator's mutations were compiled into the real binary for one experiment.

| Broken rule | Result |
|---|---|
| Skip read confirmation | Both tests with an isolated owner: it served a read |
| Do not wait for the read lease | The isolated leaseholder served a read |
| Acknowledge before the upload | H2 with all uploads stalled; 4 violations of P2 after a kill |
| Acknowledge out of order | H2: 94 violations of P1, 139 of P2, 3 of P3, 2 of P4 |
| Ignore receipts | 94 to 177 duplicates in each exactly-once test |
| Delete seals | **Missed at first**: the resumed owner heard of its seal from a peer. It is now cut off from everything but its log, and acknowledges a write |
| Recover past a gap | **Missed at first**: with 30% of uploads stalled, repeats close every gap. With 40 stalls in a row, then a few successes, 3 of 3 runs fail |

The first test for bug 1 also passed without the fix, only 30 s later, because the queue timeout
cleared the queue just in time. Its replacement checks that the abandoned writes never run.

## Bugs in the harness

- With 4 databases and 2 nodes, one recovery took 90 s. The load limited its requests per node, so
  a `COMMIT` waited in the client behind the writers that waited for its lock. Without the wait, the
  overflow went to a stopped node, which abandoned transactions too. The load now fails over as a
  load balancer does. The longest recovery of that seed fell to 4.6 s. An application whose connection
  pool is full of waiting writers can block itself in the same way.
- A node that starts while the store is down exits after a few seconds, so that a wrong endpoint gets
  a clear error. The harness now restarts it as a service manager would, for this error only.

## Long runs

Release builds on a shared 32-core machine whose load average was 40 to 180, at 300 operations/s.

| Commit | Run | Faults | Acknowledged commits | Unacknowledged commits | Longest recovery | Violations |
|---|---|---|---|---|---|---|
| `0fc53c4` | 1 hour, seed 100, 4 nodes, 64 databases | 1,046 | 673,921 | 1,516 | 6.7 s | 0 |
| `a98a3b5` | 45 minutes, seed 200, 5 nodes, 200 databases, caches of 4 and 16 MiB, a read lease of 500 ms, a request timeout of 5 s | 660 | 554,499 | 3,594 | 5.5 s | 0 |

Recovery is the time from the end of a round's faults until every node is healthy and every database
has committed. It is not the takeover time. Many recoveries take about 5 s, which is how long a
transaction whose client has lost its node keeps the write lock.

The six tests on MinIO passed at their first run.

## A drain that ran out of time

On a machine at a load average of 50, a drain in the independent check was still moving shards after its 60 s. Drains had
begun to reserve each move at its receiver, one round trip after another, and a request took up to 0.6 s there. Each of the
concurrent moves now makes its own reservation. How much of the delay that was is not known; the moves were slow too.

## A damaged blob that was served

`damaged_or_missing_blob_is_an_error` failed in 1 of 120 runs on that machine. The database had all its 1,000 rows, and the
killed node had hedged one request: the second upload arrived after the damage, and undid it. The test now waits for such
uploads first.

## A takeover that nobody counted

The independent check waited in vain for `flotilla_takeovers_total`, although the log had been sealed in 60 ms. A sealer stops
when it hears that the log is sealed. Another watcher had read this sealer's own last write, and announced it before that write
returned. A sealer now counts its takeover also when it is stopped.
