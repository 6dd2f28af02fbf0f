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
Remembering the last response on the connection fails behind a proxy that shares connections. Instead, the fourth response in a row ends at a count that no other replica has, and the next request from there gets no frame.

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
