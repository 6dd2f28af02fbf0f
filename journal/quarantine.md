# Quarantine after an abort

## Problem

A panic ends the process, and so does a fatal signal in SQLite. The cluster then repeats the work elsewhere. A request ended two owners before the [retry policy](retry-policy.md) gave it up, and two more
each time its client repeated it. [One FTS4 search](bugs/matchinfo-crash.md) really did that. A replay or a snapshot had no limit: it would have ended each claimant of its shard in turn, also after a restart.

A guard must not cost availability when nodes fail for ordinary reasons, several at a time.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Count a shard's claims without a snapshot in its manifest | It cannot tell a cause from a victim. All shards that pass through two killed nodes would count, and a limit high enough for that lets a small cluster die first |
| Catch the panic, and fail the request | It covers no signal, cannot unwind through SQLite, and leaves shared state half changed |
| Mark each request in the store before it runs | A round trip for each request |
| Write the cause to the cache directory, and publish it at the restart | The successors die within a second, and the machine may never return |
| **The failing process names its subject before it ends** | Chosen. A kill, a pause or a cut reports nothing, so they quarantine nothing |

## Design

Each task and job has a subject, a database or a shard, and passes it to the work that it starts. A database becomes the subject only after its token has been verified, so a stranger cannot have another's database blamed.
The handler of fatal signals, which a panic reaches through `abort`, hands the subject to a waiting thread. That stores the report, and has all peers read it. Without that second step, a client that repeats its request
at once would reach the next node before that had noticed the failure. Claims read the object too, for the nodes that were unreachable or have restarted.

The failed thread stands still meanwhile, with its locks. After a panic that is no different from a preemption. After SIGSEGV the memory may be corrupt, but it already was for an unknown time, and the report adds about four round trips.
Stopping the incarnation first would let the takeover overtake the report.

The first report counts, since a second abort leaves one node of three. The subject may be innocent, as after a race, so the first quarantine has only a minute, in which the node restarts. Each further one is ten times longer, so a lasting cause ends four nodes on its first day,
one at a time.

## Costs and limits

- A takeover reads one more small object before it replays. Each poll of a task copies 64 bytes twice.
- A rare panic with another cause costs one database, or one shard's databases, a minute instead of a takeover's seconds.
- Requests that arrive at several nodes at once end all of them, if the panic is in the client port. Each database of an attacker ends one node.
- Nothing is reported for work without a subject, such as parsing a request's head or sealing a log, for a kill by the kernel, or while the store is unreachable.
