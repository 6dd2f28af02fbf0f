# Sharing connections by schema

## Problem

Each database had its own SQLite connections, and each connection its own parsed schema. With 100 tables and 200
indexes that is about 200 KiB, so 2,000 active databases overflowed the pool of 256 MiB and parsed again. A connection
above 8 MiB was never kept, so every query on 3,000 tables parsed them all.

## Roofline

A point read copies about five pages of 4 KiB and runs about 20 opcodes; a commit also journals and writes about five
pages. At 10 GB/s and 10 ns an opcode that is under 3 µs and 7 µs, whatever the number of tables. All above that is cache
misses and work that depends on the schema. A connection per database is cold at each use, and a shared one is not.

## Design

A SHA-256 digest of `sqlite_schema`, without its root pages, selects the connection. It is computed from the pages, once
for each schema cookie of a database. Tenants that ran the same migrations at different times have different root pages,
so these are rewritten: in a cached statement when it next runs, and in the parsed schema when SQLite next compiles.

The first version argued from this list, which [was wrong](#the-list-of-state-was-incomplete).

| State of a connection | Why the next database cannot see it |
|---|---|
| Page cache | Freed at each release. SQLite's own validation would not do: two databases can have the same change counter |
| Parsed schema, compiled statements | Built from the same texts in the same order. Bound values are cleared |
| `sqlite_stat1`, `sqlite_stat4`, virtual tables | Such a schema has no digest. Statistics outlive `DROP TABLE sqlite_stat1`, so the parsed schema is checked too |
| Rowid and change counters, pragmas, `data_version` | Loaded from the stream's session |
| Temporary objects, connection pragmas | Such a connection stays with its stream and is then closed |
| `module_list`, `function_list`, `collation_list`, `optimize` | Made independent of earlier statements |
| Uncommitted or rolled-back schema changes | SQLite discards its parsed schema at the rollback. After a commit the cookie differs |

## Measurements

`cargo run --release -p flotilla-engine --example schema_cost`: µs of CPU for a point query on a random table of a
random database, with the hand-off to a SQL thread. One run each, on a busy machine, where equal runs differ by 20%.
Each column adds one change.

| Databases, tables | Before | Sharing | Lazy relocation, no recompilation | Trimmed statement caches |
|---|---|---|---|---|
| 2,000, 2, equal | 43 | 37 | 35 | 32 |
| 2,000, 2, all different | 40 | 50 | 62 | 51 |
| 2,000, 100, equal | 796 | 38 | 39 | 37 |
| 2,000, 100, different root pages | | 70 | 37 | 38 |
| 2,000, 100, all different | | 243 | 223 | 79 |
| 1, 3,000 | | 83 | 87 | 69 |

A whole node, in µs of CPU per request, with `flotilla-load standard --local 1 --databases 2000 --active 2000
--zipf-exponent 0 --database-size 8KB --commit-rate 500 --read-rate 4500 --import-period 1000s --idle-time 15s
--duration 15s` on 8 cores of the same machine. The new build also has other changes, so compare within a column.

| `--tables`, `--schemas` | 0.1.0, one run | Now, two runs |
|---|---|---|
| 2 | 484 | 235, 236 |
| 100, 5 | 1,470, with timeouts | 260, 263 |
| 100, 2,000 | | 324, 360 |

The runs with 100 tables peaked at 1.3 to 2.8 GB, right after their set-up had written 2.4 GB of pages.

## What did not work, or was not built

- Rewriting the parsed schema at each change of database cost 30 µs for 300 objects.
- A connection that had run a migration stayed in the pool: 7,700 of them, 250 MB, after the set-up of a benchmark. Now it
  is closed.
- With schemas that all differ, 32 cached statements a connection kept a part of the schemas out of the pool. Dropping
  statements before connections cut the cost to a third.
- Small schemas that all differ are slower than before, probably because each request now starts without cached pages.
- Parsing only the tables that a statement names would bound the cost for any schema. A write also needs every table
  that refers to its own, and a missed one skips a cascade silently. Not built.
- A smaller header in the allocator would save about 8 bytes a block. Its time is in the cache misses of the underlying
  allocator, about 1% of a node's, and not in the accounting. Not built.

## The list of state was incomplete

In 0.2.0 a connection was shared unless something known had happened to it. Five things were not known.

| One database ran | The next one got | Why |
|---|---|---|
| A trigger and `ALTER COLUMN`, rolled back | The trigger, which deleted its rows | Reloading the schema cleared SQLite's flag for uncommitted changes |
| A failing `ADD COLUMN` or `CREATE VIRTUAL TABLE`, then `COMMIT` | The column or the table | SQLite undoes a statement only in the pages |
| A pragma in a replayed request that rolled back | The setting | Our copy of the settings was updated on another path |
| `EXPLAIN PRAGMA` | Statements compiled without `CHECK` | The flag changes at compilation, and the expiry only at execution |
| Statistics, later deleted | Its plan | Loading statistics does not reset every field |

In the first two, SQLite would have noticed by its schema cookie, which relocation overwrote without looking at it.

### An allow-list

`reuse.rs` gives each connection one of three values, which only narrows: any database with the digest, its own database, or
none. Authorizer actions, pragmas, virtual tables and result codes each have a short list for the wider values. Relocation
verifies each cookie before it overwrites it. Debug builds compare a hash of the connection with that at its opening. A second,
new connection would be the stronger comparison, but would parse the schema for each request of every fault test.

| Decision | Reason |
|---|---|
| Close a connection after a schema statement, instead of keeping it for its database | With sharing off, three of the five defects still reached other streams of the same database. It also removes the list of migrating connections, and the check that made a used connection shareable again |
| Not the authorizer alone | It does not see the compilation of `VACUUM`, or `ANALYZE sqlite_schema`. Any other kind of statement that writes or fails to compile closes the connection |
| Constraint violations keep a connection shareable | Applications cause them routinely |
| Settings are not part of the pool's key | A stream starts with the defaults, so each would change a connection's key. Instead `foreign_keys = ON` is listed as changing nothing, and other settings keep the connection with its database |
| A database prefers its own connections | Otherwise each request with a pragma would take another from the shared ones |

Discarding the parsed schema after each failed schema change looked like a cheap extra. It made FTS5 searches wrong: the new
instance of the table does not see the pending terms of the old one. So until its request or transaction ends, that stream
sees what plain SQLite would.

### The differential test

With 130 seeds of 10,000 statements, 50 and 51 failed in two runs on 0.2.0. They include the rolled-back `ALTER COLUMN` (seed 40), the failed
`ADD COLUMN` (47) and `CREATE VIRTUAL TABLE` (50), the replayed pragma (117) and `EXPLAIN PRAGMA` (118). The replayed pragma
appeared only once some seeds confined their writes to one table. The last two are each found by about one seed, so run 130 after a
change to `reuse.rs`. A replay depends on timing: seed 117 failed only in the first run, and in none of five runs alone.
In the second run, seed 79 read a wrong setting instead.

After the allow-list, it found two more defects, both because an R-Tree keeps a statement active during its transaction.
One was [process-wide](tenant-isolation.md#what-else-databases-share). In the other, SQLite never cleared the interrupt of a timeout.
Three further failures were the reference's: plain SQLite keeps deleted or rolled-back statistics until it next parses the
schema, so plans are not compared on a connection that has changed them. So was a fourth: under `reverse_unordered_selects` it
loaded the samples of `sqlite_stat4` backwards.

Then 520 seeds passed on a debug build: 5,219,963 statements, of which 23% were errors on both sides, with 4,839 replays that
differed from their request.

### Cost

`schema_cost` in µs of CPU per query with 2,000 databases: the median and range of five runs. Both builds ran at the same time,
at a load average of about 50.

| Tables | 0.2.0 | Allow-list |
|---|---|---|
| 2, equal | 18.1 (14.2-19.1) | 16.9 (13.9-18.5) |
| 100, equal | 22.3 (18.9-25.1) | 21.9 (18.7-24.6) |
| 100, different root pages | 23.5 (22.0-26.3) | 22.8 (21.3-23.1) |

In three earlier runs of the allow-list, the ratio of 100 tables to 2 ranged from 1.1 to 1.8. Not measured: a database that
changes a setting on each stream now has connections of its own, and one that sends a schema statement in each request parses
its schema for each.

On an idle machine, the medians of three runs were 17.3 µs with 2 equal tables, 19.9 with 100, and 22.9 with different root pages.
If all 2,000 schemas differ, so that nothing is shared, they were 24.9 µs with 2 tables and 47.1 with 100.
