# A catalog for idle databases

## Problem

Every database was in memory, and in every write of its shard's manifest. With 640,000 on a node, that took 1 GB, 3 KB of manifest for each commit, and 10.8 s for a cold start.

## Options

| Option | Verdict |
|---|---|
| One object for each database | A PUT for each changed database and snapshot, and a listing that depends on the store's |
| Several levels of sorted runs, as in an LSM tree | A lookup reads a block in each level, or needs filters in memory that grow with the databases. Not built |
| **One level of immutable blocks of 8 KiB, with the manifest as its only overlay** | Chosen. A lookup reads one block. By calculation, 120 changes a second at random names rewrite 1 MB/s, a twentieth of the standard load's uploads |

Blocks are stored in packs and cached as layers, so they needed no new upload, cache or garbage collection. Only compaction reads and rewrites them, so a snapshot still reads nothing from the store.

## What keeps a pack

A pack was kept while an open layer referred to it, and an evicted database has none. The manifest therefore counts the bytes of the catalog's entries in each pack.
An entry stops counting in the first manifest that supersedes it, not when its block is rewritten. Its owner has the entry in memory by then, so the space of a changed or deleted database is freed without a read.
`verify` and the end of every simulation recompute the counts. Without them (`collect-idle-packs`), 10 of 10 seeds lose data.

Nothing maps a pack to its databases, so emptying one searches the whole catalog. That starts only once garbage exceeds half of the live bytes, and continues down to a third.

## Leases

The shard's methods are synchronous, and an unloaded database must not look deleted. Each request first takes a lease on its name, which loads the database and prevents its eviction.
The lease is taken before the block is read. Otherwise the database could be loaded, changed, moved back and evicted during the read, and the old entry would return. A lookup without a lease repeats the request.

A rewrite takes its entries from the stored manifest, not from memory, where a creation may be in no snapshot yet. Every deletion leaves its name in the manifest until a rewrite has seen it, even while the catalog is empty, since a running rewrite may be adding that database.

A database with receipts stays in the manifest. A repeated request tells a deleted database from a live one by the loaded ids, and would otherwise get `OUTCOME_UNKNOWN` for another database's equal key.

## Measurements

`flotilla-load long-tail --local 1 --databases 2000 --active 400 --commit-rate 300 --import-concurrency 0 --duration 120s --node-flags "--shard-count 25 --disk-cache 1GiB"`, with the debug profile, once each.
The machine was saturated, so the times are upper bounds, and the latencies (a warm p99 of 24-57 ms, with floors of 17-28 ms) test no target.

| `--tail-databases` | 10,000 | 500,000 | 2,000,000 |
|---|---|---|---|
| Peak resident size in the run | 910 MB | 1,106 MB | 1,190 MB |
| Manifest bytes | 2.4 MB | 4.2 MB | 7.5 MB |
| Uploaded bytes per payload byte of the standard workload | 2.95 | 3.08 | 3.16 |
| GETs of packs | 9,318 | 62,505 | 79,295 |

With 2,000,000, a page of 1,000 names took 35-91 ms, and one with a prefix 14-30 ms. Their creation took 353 s, at the end of which the node had 3.0 GB. A takeover at that size was not measured.

A release build, with the whole standard load beside the tail (`long-tail --local 1 --duration 120s`, the same flags and `--core-count 8`), once each on a busy machine:

| `--tail-databases` | 10,000 | 2,000,000 |
|---|---|---|
| Peak resident size | 1,279 MB | 1,404 MB |
| Uploaded bytes per payload byte | 2.91 | 3.02 |
| p99 of the floor; of a warm commit | 13.3; 25.2 ms | 14.9; 27.4 ms |
| p99 of a first commit; a first query; a creation | 29; 19; 22 ms | 46; 34; 26 ms |

A first commit takes three round trips in a row: the block, the layer and the log.

With 1,000,000 on each of two nodes, the longest commit after a kill took 1.04 s, with the detection. The run with 10,000 is no baseline, since the machine was overloaded then.
On the survivor, pages of 10, 1,000 and 10,000 names took 20-42, 28-217 and 876 ms. A page with a prefix or a start read one block for each shard that lacked it in its cache, and about one for each further 80 names.

With default settings, on virtual machines of 8 cores that also ran the store and the generator, once each:

| `--tail-databases` | 10,000 | 2,000,000 |
|---|---|---|
| Peak resident size | 1,280 MB | 1,438 MB |
| Uploaded bytes per payload byte | 2.65 | 2.70 |
| Longest commit after a kill, with two nodes (`--kill-at`) | 1.04 s | 1.12 s |
| p99 of the floor; of a warm commit | | 10.9; 14.7 ms |
| p99 of a first commit; a first query; a creation | | 33.3; 21.7; 23.9 ms |

On a machine whose host took its cores, with a floor of 35 ms, the last four were 65, 99, 71 and 73 ms.

**A wrong measurement.** Earlier figures for a cold start, 0.06-0.28 s and later up to 7.4 s, timed the removal of the cache directory and the spawn of the process, but not the node's start.
From its spawn after a kill to its first healthy response, with an empty cache, a node took 0.61-0.65 s with 10,000 databases and 0.63-0.65 s with over 1,950,000 (three times each, at a load average of 15). It then had 130 and 220-240 MB.

## Eviction

Idle databases first left memory after a snapshot period without a request. So `db check` at 10,000 a second would have kept up to 800,000 loaded, while a quiet node
read a block again for each database that is used once in two minutes. They now share a budget of 32 MiB, by an estimate of 1,000 bytes and 500 for each layer.

A list in the order of use across all shards would put one lock in every request. Each lease has its shard's count of acquisitions instead, and twice a second a node
that is over the budget lowers each shard to an equal share. Names hash evenly, so the shares are near what one list would give.

## Commands

`verify` held the whole catalog of 32 shards. It now checks the live bytes in one pass, and then reads a view for each range of 64 blocks, which replays the shard's records again.
`db check` and `db migrate` held every description of the listing. Reading each history again in a second pass would need no storage, but a further request
for each database, so the names go to a temporary file. A migration also kept the name of every database in which it had succeeded.

`db check` peaked at 53 MiB for 10,175 databases and at 58 MiB for 111,111. `verify` peaked at 422 MiB for 25,000, and at 541 MiB in the first 240 s for 2,000,000, after which it was stopped. It needed a GET for each database. Now it sorts them by their packs and fetches adjacent ones together, and took 23 s for 2,000,000.

## Limits

- A takeover reads a block for each idle database in its records, and decompresses inline records twice to learn their names. Logging the entry with its first record would save both, but changes the log's format.

## A dropped snapshot

An independent model reviewer found, by reading, that a drain dropped its repair of a lost manifest after 5 s, while the shard still served. Between the manifest's PUT and
its application, the next manifest would subtract a changed database's live bytes again, and could delete a pack that an unloaded database shares. The repair now runs as
a task of its own. `slow-repair-during-drain` fails in 8 of 8 seeds without that, with wrong live bytes.
