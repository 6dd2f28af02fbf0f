# Interactive transactions

## Problem

A database completed one interactive transaction per store round trip, even on unrelated rows. The first response held the
write lock while it waited for a confirmation and for the previous commit's upload.

A second problem pulls the other way: statements on a pinned snapshot were never confirmed, so a replaced owner answered a
revoked token's open transaction. Confirming all of them costs a round trip under the lock for each request.

## Options

Only the chosen rows were built.

| For the confirmation | Why not |
|---|---|
| Concurrent writers, validated or locked by page | `COMMIT` could fail or deadlock after `BEGIN IMMEDIATE`, which SQLite rules out |
| `BEGIN IMMEDIATE` takes the lock only with the next statement | Programs use it as a mutex |
| Confirm every response | At most one transaction per round trip |
| Confirm no response to a write | One round trip in all, but a row count could predate an acknowledged commit, which it never did before |
| **Confirm before the lock; later, confirm reads and errors** | Chosen |

A later write without result columns is answered if the node had a confirmation in the last 200 ms. Its count is right for a
snapshot that was confirmed after the transaction began, and its effect needs a fenced `COMMIT`. Only a stopped clock lets a
replaced owner answer it, where before every replaced owner did. So a whole transaction takes two round trips, or one
with `--read-lease`.

| For durability | Why not |
|---|---|
| **Run the request on the durable state too, and compare the responses** | Rejected at first as twice the work, then added: see below |
| Compare each page read with the durable one | Says only whether to wait, not for which commit, and may fetch a page |
| **Take the last commit that changed any page read** | Chosen: a changed page already has that number |

## What can show a commit without a changed page

| Path | Rule |
|---|---|
| Page 1 changes in every commit | It is compared with the durable one, apart from the change counter, page count and freelist fields |
| A pragma shows those fields, also as a table-valued function in a view | Any pragma or virtual table waits for all commits, except `json_each` and `generate_series` |
| The freelist's first trunk page changes whenever a page is allocated | It is ignored: it decides only where content goes |
| `SQLITE_FULL`, or its absence, shows the page count | An error waits for all commits, and so does a transaction near the size limit |
| SQLite's page cache | It is emptied when tracking starts |
| FTS5 keeps its index structure across the connection's own commits | A schema with a virtual table is not tracked |

## Pages were not enough

Interior pages and shared index leaves count as dependencies. With rows in different pages (`hot --counters --rate 500`), no
transaction of 4,118 failed, where the release refused 3,337. But the application workload's writes share an index and the
end of a table, and on three nodes its commit p99 was 364 ms. I attributed that to its busiest databases, whose transactions
each held the lock for a round trip, although their responses, a count of 1, do not depend on each other.

So a request that would wait now runs again on the durable state, in a connection that is then rolled back. If the bytes and
the session are equal, the response is a function of durable state. `random()` only causes a mismatch. This holds until the
transaction has written in an earlier request, since the replay lacks those writes. The page rule stays as the cheap first test,
and covers the later requests.

Two holes appeared on rereading it. SQLite skips the write of an equal value, so a transaction can commit no page because of a
commit that is not durable; such a `COMMIT` now waits for its snapshot. And a temporary table can carry data past a `ROLLBACK`,
so a stream that has one is not replayed.

## Three more holes

| Hole | Rule |
|---|---|
| Each request was replayed on the state that was durable then. A value changed and changed back, so the first read matched the oldest state, and the second the middle one. Together they showed the last, which was lost | A transaction keeps its base until the commit that it skipped is durable. Giving up whenever the durable state has advanced would be simpler, but on a busy database that is nearly always |
| `dbstat` shows page numbers, which depend on the ignored page count | Naming what can show them had failed, so the rule now names what cannot: queries and data changes on ordinary tables |
| Statistics live in the parsed schema, so a plan, and the order of rows, showed a lost `ANALYZE` | A connection records the commit from which it loaded them. On an earlier snapshot it loads them again, so readers still never wait. For a writer that commit counts as read |

## A snapshot is confirmed once

Frameworks send a transaction as about eight requests, most of them reads. Each read waited for its own confirmation while it held the write lock.
A read of a snapshot that is already confirmed adds nothing to serializability: it shows that snapshot and the transaction's own writes. Its
confirmation served only to stop a replaced owner from answering a revoked token. So reads now follow the rule for later writes, and need a
confirmation of the last 200 ms. Errors keep their own, since `SQLITE_BUSY` shows a later commit. No confirmation at all would let a replaced owner answer
for the whole transaction timeout: the mutation `TrustPinnedSnapshot` is that option, and is still caught.

The roofline for dependent transactions is one upload each, since the first read must wait for the previous commit, plus the client's round trips. With
a 5-10 ms store and a 3 ms batch interval that is about 9 ms, or 110 a second with a client that takes no time. An uncontended one needs one
confirmation and one upload, about 17 ms.

| One database, three nodes, the standard store | Before | After |
|---|---|---|
| Dependent transactions a second: `BEGIN IMMEDIATE`, four reads, two writes, `COMMIT`, from 16 threads through all nodes for 10 s | 22.3, 21.6, 17.2 | 83.5, 59.3, 61.6 |
| One such transaction alone, p50 of 300, in ms | 61.6, 62.7, 79.1 | 20.9, 22.2, 29.4 |
| Its p99 | 71.0, 73.1, 106.3 | 26.5, 28.1, 41.6 |
| Successes among 40 concurrent Prisma transactions of six calls | 22, 20 | 40, 40 |

The first three rows are alternating runs of release builds of 0.4.2 and of this change, with a Python client, on a 32-core AMD EPYC virtual machine. Its
host took processor time from the last three runs, of which one misses the target of 30 ms. Prisma ran on a machine with a load average of 40-75, against a
debug build. In the simulator, ten such transactions must take under 15 store round trips.

The checker's rule changed with the promise. A revoked token's open transaction could get two more answers, 200 ms apart, from its snapshot. That rule is strict again, since [tokens without the write lock](bugs/tokens-and-clocks.md) now confirm each read.

On idle cores, one run of `bench/dependent_transactions.py` had 92.7 a second, and alone a p50 of 20.3 ms and a p99 of 25.6 ms. Three rounds of 40 Prisma transactions all succeeded, in 1.3 to 1.8 s each.

## The application workload's tail

Its commit p99 was once 17.8 ms against the standard workload's 13.3. Locks were not the cause: the busiest database has the same p99 as the least busy, and reads rise with commits.
The set-up writes 180 pages for each database, and leaves over 400 MB of backlog. On one node of four cores with 2,000 databases, a run that began within 6 s of the set-up had a p99 of 524 ms in its first two seconds and 17.6 ms after five.
One that began about 24 s after it had 14.0 ms, against 13.3 ms for the standard workload. That is one run each, of two builds, and the first was profiled.

With 10,000 databases for each node it was once 21.6 ms against 17.6, in separate runs on a host with steal. The two workloads then ran at the same time for 60 s, each on one node of four cores: 19.5 ms against 18.7, with floors
of 15.4 and 14.8. In the two quiet periods of 10 s they had 13.8 against 13.5 ms, and 14.6 against 15.0. In another run, execution had the largest excess in only 6% of the slowest commits, and the store or the generator in 78%.
