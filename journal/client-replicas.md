# Replicas on clients

Turso's `/pull-updates` and libSQL's HTTP sync both need the pages that have changed since a replica's state. Neither client verifies anything, so a missing page corrupts a replica silently.

## Finding the changed pages

A version knows the last commit of each page that is in no layer. Layers do not.

| Option | Result |
|---|---|
| Compare the page hashes in the layers' indexes | Exact, stateless, and right after any rollback. Rejected: a tenant can choose [two pages with one hash](bugs/page-hash-collision.md) |
| Each layer's highest commit | Durable. But each snapshot sends its 40 s of pages again, and each merge a region of 8 MiB. Page 1 changes with every commit, so its region is merged often |
| A commit for each page in a layer's index | Exact and durable, at a new layer format and a change to each flush and merge. Not built; it would spare an offline replica the download after a move |
| **An index in the owner's memory, filled when a snapshot ends** | Exact, and costs a commit nothing. Only a database that has had a replica gets one. A new owner starts it at the checkpoint |

These were compared on paper. Whatever the index lacks means every page.

## Is the replica's commit an ancestor?

A repair, a recovery or a restored bucket gives commit numbers a second meaning. So a Turso revision also has the commit's time and the database's written bytes, and the random id of the state that issued it.
An owner accepts its own revisions, the state that it loaded, and those that it replayed.

libSQL's position is only a generation and a count of frames. The owner maps counts to commits in memory, pads a response until its count has no other meaning, and logs a new generation whenever it has lost the map.
A client advances by one generation for each request, so a generation cannot hold a time. A rollback could therefore reuse a lost generation. A recovery and a repair record their time in the manifest, which shifts
all generations of the shard, so every earlier position is foreign. A bucket that another tool has copied has no such mark: there, only a random step of up to 16 makes the reuse unlikely.

Each step is two generations. An old replica enters the first with an unknown state and gets everything. A new one enters the second with an export. With one generation, a prototype downloaded each database twice.

## A pull that never ends

libSQL asks for frames until it gets none. A request takes about 10 ms, so on a database with a commit in each of them it would never stop, and its next request looks like a new pull, which must get the newest commit.

| Option | Result |
|---|---|
| Remember the last response on the connection | Fails behind a proxy that shares connections |
| For 2 s, answer the request after a fourth response with no frame | Built and removed. If that request was lost, the next pull's first one got its answer: a successful `sync()` showed 310 where 410 was acknowledged |
| **Send no frame only to a replica that has what was durable at the request's arrival, and fail after 64 responses** | Never wrong. A distant replica of a busy database gets errors |

Frames are planned after the log's upload and the confirmation, from the durable version, so only the page reads and the client's turnaround count. The error has status 409, which the client does not retry.
From the third response on, each ends at a count that no other replica has, which identifies the pull's round. A full generation would forget the round, so it also fails such a pull.

The stock JavaScript client pulled in a loop, through a relay with a delay, while single-row commits arrived at random times. One node of the test profile, the standard store and `--history-retention=1m`, 6 to 16 s for each rate, once. No successful pull lacked a commit.

| Delay | Commits a second | Failed pulls | Median pull |
|---|---|---|---|
| None | 100, 1,000, 3,000 | 0 of 195, 160 and 144 | 21, 23, 32 ms |
| 10 ms | 100, 200, 300, 500 | 0 of 105, 0 of 40, 1 of 16, 7 of 8 | 65, 217, 646, 1,337 ms |
| 50 ms | 22, 39, 62, 102 | 0 of 78, 0 of 30, 0 of 13, 5 of 5 | 179, 425, 1,518, 3,960 ms |

## What the stock clients do

- Turso 0.7 pushes the rows that its triggers wrote, and the server's triggers write them again. The engine recognizes a push by its second statement, and refuses it. The client does not push its own triggers.
- Both commit after the last page that arrives. So every response has a `Content-Length`, for which Turso's page ids are padded varints.

## Measurements

`crates/flotilla/examples/measure_replicas.rs`, with one release node on 6 cores, the standard store and `--history-retention=1m`, once each. Its replicas are arrays of pages, and not the stock clients.

| A database of 1 GB | Turso | libSQL |
|---|---|---|
| Bootstrap, during which the node's anonymous memory stayed at 361 MiB | 3.1 s | 3.1 s |
| 200 pulls, each after one update: pages | 2 | 2 |
| Their median and maximum | 9.1 and 11.6 ms | 17.3 and 22.1 ms, for two requests |

With the standard load on 10,000 databases for 40 s, the commit p99 was 13.41 ms alone, and 13.47 ms beside 10,000 replicas, half of each kind, that each polled one of those databases once a second.
The 450,000 polls had no error and a p99 of 16.7 ms. The node's CPU rose from 0.46 to 1.02 cores.
