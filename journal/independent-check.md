# An independent check of the promises

## Problem

The fault tests, their checker and the simulator share the code's assumptions. A user has only the manual.
So `tests/acceptance` was written by a model that read the requirements, the manual and `--help`, and no
source or test.

## Design

| Choice | Alternative | Reason |
|---|---|---|
| Append-only lists, whose final state is the commit order | A search for a linearization | One sort per database, and a violation names its request |
| Faults send their own requests to the replaced node | The workload alone | Closed-loop clients are all waiting by then, so none would ask the old owner after its successor's commit |
| A promise with no check fails | Counting violations only | A run that ends early would otherwise pass most lines |
| A loopback address per run | 127.0.0.1 | A killed node's port can be given to another program |

## Can it fail?

Each run doctors its own record in twelve ways. The system was also broken from outside, once each:

| Change | Result |
|---|---|
| The store ignores all conditions after start; an isolated node is paused, or its requests are held | 15 lost commits, 7 stale answers of the old owner |
| The last 12 log objects of each killed node are deleted | 20 lost commits, a key that ran twice, 3 wrong lifecycle states |
| The store ignores conditions on log objects only | No violation, with or without the cut from the peers |

The third came first, and suggested that peers tell a node of its replacement before the store has to. So
the held node, and one of the two paused ones, are now cut from their peers too. That did not change the
third result; the first was run only with the cut.

## Results

Eleven complete default runs and one of 300 s (59,055 successful operations), on four builds and at load
averages of 70 to 110, violated none of P1 to P5. One, pinned to two cores with a debug build, took 98 s.

| Finding | Consequence |
|---|---|
| The manual said that the log names a missing object. Only the tenant's error did, unless a snapshot happened to need the object too | The check asserts the log line |
| `verify` exited with 1 after 30 s, not 4, on a truncated layer: a 416 was retried | Fixed meanwhile; not seen again |
| `PRAGMA temp_store_directory` showed tenants the node's cache path | Reported |
| "Never an older database" is untrue if the end of an unsealed log is deleted | The exception is now in the guarantees |
| "Repeat until a definite result" was unsafe: a 503 says nothing about an earlier attempt | Now "until status 200" |
| The README's example had no token; `api.md` used an unset variable; `import-export.md` exported twice to one file | Fixed; `examples.py` runs the blocks |
| With all segments deleted, `verify` is right but takes 98 s | Open |

Deleting or corrupting all objects of one class (`cluster`, nodes, shards, blobs, heartbeats, or log objects
older than 6 s), or deleting all segments, gave right answers, `STORAGE_ERROR` or a refusal to start.

## Mistakes in the check

- It polled `/metrics` once per attempt and treated a broken connection as fatal, although a fenced node
  closes its connections as documented. Five runs ended there. It now repeats the poll.
- Its prefix was `cluster`, which the test store takes for a key class, so a filter by class matched nothing.

## Second check, after format version 2

By a model that wrote none of the new mechanisms, on two builds, at load averages of about 100. The directed checks were
throwaway scripts on the client of `tests/acceptance`. None found a lost commit, a repeated write or another tenant's data.

| Check | Size | Result |
|---|---|---|
| `flotilla-faults --duration 5m --rate 300` | 74,766 and 84,960 commits | No violation. After a partition, one node counted as slow and failed `/health` for 84 s |
| `tests/acceptance/run.py` | Three runs | No violation. Both runs of the second build failed P4 for lack of checks, since no request to an old owner had a result. The check now also sends some after that node has found its fence, so its count no longer shows that one was answered before |
| Keys and interactive transactions through chains of drains, kills, held uploads and empty caches | 26,168 keys and 26,453 transactions; keys were repeated for up to 280 s | No violation |
| 40 databases with equal schemas and different root pages, each against a local SQLite | 63,053 statements | Equal, except that `ANALYZE` creates one more table |
| Interactive transactions while a commit cannot become durable, against a twin without that commit | 8,548 responses | Equal, except for `rows_read` and one root page |
| 0.1.0 killed under load, then the new version | Three runs | All rows, keys, tokens and revocations. Each version refuses to start beside the other |
| 0.1.0 paused during the upgrade, then resumed | Seven runs | No loss. The old node stays up and answers `STORAGE_ERROR`, in some runs with `/health` 200 |
| `flotilla-load memory-pressure --local 1 --duration 60s` | Peak of `VmHWM` | 1.9 GB; 2.0 and 2.2 GB with `--outage 20s` |
| 478 tenants that fill several pools, with an outage | The same | 3.0 and 2.8 GB |
| 83% and 94% of the bound, by ballast from a preloaded library | | Large requests, and then all, are refused. The node serves a second after the release |

| Fault found | Now |
|---|---|
| 320 databases with a temporary table of 1.5 MB each made every request of other databases fail with `OUT_OF_MEMORY`. 0.1.0 served them | The end of the base pool is for databases that hold little: 383 of 383 succeed |
| `rows_read` included the rows of `sqlite_schema` whenever the connection had to parse the schema | They do not count |
| The `rootpage` of a table that an open transaction had created showed that a commit which was not durable had freed that page | A transaction that changes the schema waits for all earlier commits |

## Third check: isolation, `db migrate` and `repair`

By a model that wrote none of those fixes, on debug builds, with throwaway scripts and inputs derived from the code. No input
showed or changed another database's rows. But one `SELECT` could abort the node, and `db migrate` could still delete rows.

| Check | Size | Result |
|---|---|---|
| Random `SUSPEND`, `RESUME`, savepoints, violations and modules in one database, then probes of its twin | 2,229 rounds; 111 exports searched for the other's bytes | No difference. It ran after the fixes below |
| One idempotency key in two databases and a fork; a baton of another database | Once each | Separate; refused |
| Every function with boundary arguments, in UTF-8 and UTF-16 | 50,897 calls | No crash |
| Deep JSONB; deep `MATCH`, `REGEXP` and grammar | 30; 37 statements | No crash |
| Nestings that SQLite's depth limit does not count | About 50 statements | Stack overflows: see below |
| Imported virtual tables with a root page, which the digest takes for ordinary tables, and their forks | 4 modules | Own rows only: opening the table ends the sharing |
| `db migrate` | 38 directories | 15 ran a down section; 4 further faults below |
| `db cancel` during a copy that a `DELETE` follows, with `@libsql/client` over HTTP and WebSocket | 6 call patterns on each | All rows kept |
| Truncated batches, segments, blobs and layers, after kills, a drain or neither; `repair` before, during and after a takeover | 30 runs, 240 databases | 104 intact; 63 with a loss, all named; 73 with an error, and `verify` failed |

| Fault found | Now |
|---|---|
| 100 flattened CTEs of depth 400, a 43 KB query, overflowed the stack. So did nested `FILTER` and `OVER` clauses, and CTEs in scalar subqueries. The stack check assumed that each level of a recursion allocates | `depth.c` limits the depth wherever a tree grows, which is fewer places than those that recurse. Its first version omitted the expansion of CTEs, and two new inputs crashed it |
| 60,000 rows of `VALUES` with a window function overflowed it too | Each `SELECT` checks the stack |
| An automatic index on 65,536 terms ran for 27 and 39 s under a timeout of 3 s | The same limit ends it |
| `EXPLAIN` showed a virtual table's heap address | Omitted |
| A shared connection showed another database's spelling of a module, such as `PRAGMA_TaBlE_iNfO` in `module_list` | Names are in lower case, and a pragma's module ends the sharing |
| A view named `pragma_schema_version` chose the cookie of `ALTER COLUMN`: an unchanged one, or an overflow that aborts a debug build | It reads the pragma |
| `db migrate` ran what followed `-- ==== DOWN ====`, `-- +micrate Down`, or `-- goose Down` in an up section | Refused whatever the punctuation. It remains a list of words |
| A temporary table of one file received the next file's rows | Dropped at the end of its file |
| `repair` printed "No shard needs a repair" after it had skipped damaged shards | It says what it did not check |
| A file leaves `defer_foreign_keys` on and inserts an orphan, and the next file turns it off: the orphan commits | SQLite then discards its count, also of `DEFERRABLE` keys. The command now ends a deferral with `foreign_keys = IMMEDIATE`, which keeps it |
| `2_name_down.sql`, alone in its version, runs as a migration. `1_name.py` beside `1_name.sql` is skipped | Both are refused as ambiguous |
| A raw `@libsql/hrana-client` stream queues the `DELETE` behind the cancelled copy, without a transaction: the rows are gone | Documented. Such a request also runs after any other failed statement |

The cost of the depth count in the parser was not measured.

## Retest of the depth limit and of refused transactions

By a model that wrote neither fix, with throwaway scripts against node processes.

| Check | Size | Result |
|---|---|---|
| Deep or long views, triggers, cascades, CTEs, compounds, joins, windows, generated columns, FTS queries, JSON and patterns | 245 scripts on a debug build, 84 on a release build | No stack overflow and no abort |
| A request inside a transaction is refused for a block, a token, a key or a truncated body; the client then inserts and commits. Pipelines and cursors over HTTP, through both nodes of a cluster | 68 refusals | No earlier row committed |

| Fault found | Now |
|---|---|
| A condition on 110,000 rows of non-constant `VALUES` compiled for over 40 s under a timeout of 10 s | The push-down loop ends at a failed allocation |
| A compound that ends in `VALUES` is exempt from SQLite's limit of 500 terms. With 400,000 it ran for 18 s | At most 20,000 terms |
