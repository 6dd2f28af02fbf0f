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

The padding has since changed: see [frame numbers](libsql-frame-numbers.md). With a count for each state, the padding of a busy database grew with its replicas, by two frames for each. Beyond four frames, a response now ends at the count of an earlier state that is later than its start.
That replica's next pull gets some pages again, which is harmless.

Each step is two generations. An old replica enters the first with an unknown state and gets everything. A new one enters the second with an export. With one generation, a prototype downloaded each database twice.

No incarnation fits in a position either. The client takes a generation from the server only at its bootstrap, and then only adds: one request for each generation, 4 KB for each frame. So `n` bits that a lost history
cannot repeat cost about 2^`n` requests or frames after every move. Generations that follow the clock would cost a request for each tick that a database has been idle. An expected-failure test keeps the case.

## A pull that never ends

libSQL asks for frames until it gets none. A request takes about 10 ms, so on a database with a commit in each of them it would never stop, and its next request looks like a new pull, which must get the newest commit.

| Option | Result |
|---|---|
| Remember the last response on the connection | Fails behind a proxy that shares connections |
| For 2 s, answer the request after a fourth response with no frame | Built and removed. If that request was lost, the next pull's first one got its answer: a successful `sync()` showed 310 where 410 was acknowledged |
| Send no frame only to a replica that has what was durable at the request's arrival, and fail after 64 responses | Built and removed. Never stale, but through a relay of 10 ms, 1 of 16 pulls failed at 300 commits a second and 7 of 8 at 500; at 50 ms, all failed at 102. The client reports the error of the pull after a write as that of the write, so a retry wrote twice |
| Carry the pull's state in a redirect | A response has either frames or a location, and the client forgets the location after it |
| **Follow the commit with one uncommitted frame** | Every pull is one response with frames and one without, whatever the load |

The client counts each frame within a pull, but stores its position only at a commit. Commits are padded to even counts, so an odd count is the second request of a pull, and an even one is a first. A lost request changes nothing:
SQLite drops the uncommitted frame, and the next pull starts at the even count. The second request shows no state, so it needs no confirmation and obeys no rate limit.

Three things in the client's source shaped the rest:

- Versions 0.9.10 to 0.9.15 store the odd count. With parity alone they would never get another frame, so the owner also counts the pulls that it has opened, and gives frames to any other request. Earlier versions read one frame of each response, and are refused by their range.
- The client asserts that no transaction is open when it changes its generation. So after a takeover between the two requests, it first gets a whole commit in its old generation.
- It walks to a new generation one request at a time. Many replicas of a busy database could fill generations faster than a distant one walks, so a generation lasts at least a snapshot period.

In `offline` mode with a sync interval, the client takes the uncommitted frame for a local write and is refused, as that mode's writes are anyway.

## Memory

A step of a large pull is a region: 16 MiB on the owner while it reads, and 8 MiB on the entry node until the client has taken it. Each side charges at most 128 MiB to the shared memory.
A step that gets no charge has 256 pages instead, so no pull waits for the memory of stalled clients, or of its own other side.

## What the stock clients do

- Turso 0.7 pushes the rows that its triggers wrote, and the server's triggers write them again. The engine recognizes a push by its second statement, and refuses it. The client does not push its own triggers.
- Both commit after the last page that arrives. So every response has a `Content-Length`, for which Turso's page ids are padded varints.

## Measurements

`crates/flotilla/examples/measure_replicas.rs`, with one release node on 6 cores of a busy host, the standard store and `--history-retention=1m`. Its replicas are arrays of pages, and not the stock clients.

| A database of 1 GB, three runs | Turso | libSQL |
|---|---|---|
| Bootstrap, in which the node's anonymous memory rose by under 30 MiB | 5.2-5.8 s | 4.8-5.5 s |
| 200 pulls, each after one update: pages | 2 | 2, and the uncommitted frame |
| Their median | 8.8-9.6 ms | 9.2-10.2 ms. It was 17.3 ms while the second request needed a confirmation |
| Their p99, and the maximum of all runs | 12.3-17.0 and 29 ms | 12.2-15.1 and 99 ms |

The standard load on 10,000 databases ran for 40 s alone, and for 40 s beside 10,000 replicas, half of each kind, that each polled one of those databases once a second. No poll failed, and the node's CPU rose from 0.7 to 1.4-1.6 cores.

| Commit p99, and that of a bare PUT | Alone | Beside the replicas |
|---|---|---|
| First run | 15.2 and 11.1 ms | 13.8 and 10.4 ms |
| Second | 15.6 and 11.3 ms | 19.8 and 12.8 ms |
| Third | 14.9 and 10.8 ms | 14.7 and 10.9 ms |
