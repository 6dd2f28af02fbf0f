# Open bugs and untried leads

[The README](../README.md#known-issues) describes each open bug. A test with "known issue" in its expected panic, a strict `xfail`, or a name that starts with "expected failure" asserts the right result, and fails CI once that holds.

| Bug | What was tried, and the test |
|---|---|
| Deleted last batches; an emptied log bucket; a copy with the original's name; an export without one log bucket | [deleted-last-batches.md](bugs/deleted-last-batches.md), [zones.md](zones.md), [bucket-generation.md](bucket-generation.md), [export-shows-pending-commit.md](bugs/export-shows-pending-commit.md) |
| Overload; a zone's loss at peak load; active data beyond the cache | [overload.md](overload.md), [fleet.md](fleet.md#the-loss-of-a-zone-with-a-reserve-and-full-caches), [full-cache.md](full-cache.md) |
| Defects of clients | [client-defects.md](client-defects.md), [replica-client-defects.md](replica-client-defects.md), [turso-push.md](turso-push.md), [turso-push-fails-on-dropped-objects.md](bugs/turso-push-fails-on-dropped-objects.md), [python-repeated-reads.md](python-repeated-reads.md) |
| libSQL replicas of an older snapshot | [libsql-frame-numbers.md](libsql-frame-numbers.md) |
| A commit by a fast clock | [one-change-by-a-wrong-clock.md](bugs/one-change-by-a-wrong-clock.md) |
| A lost `origin-time` | [lost-origin-time.md](bugs/lost-origin-time.md) |
| A small TLS store; hangs of 2-4 MiB | [handshakes-overloaded-a-small-store.md](bugs/handshakes-overloaded-a-small-store.md), [hang-of-large-requests.md](bugs/hang-of-large-requests.md) |
| Tokens and clocks | [tokens-and-clocks.md](bugs/tokens-and-clocks.md) |
| Cursors and exports across moves; streams | [cursors-across-moves.md](cursors-across-moves.md), [streams-left-open.md](streams-left-open.md) |
| Defects of SQLite | [sqlite-wrong-answers.md](sqlite-wrong-answers.md) |
| An index that cannot be imported; imported full-text indexes of floats | [mixed-like-indexes.md](bugs/mixed-like-indexes.md), [stale-full-text-floats.md](bugs/stale-full-text-floats.md) |
| Keyed requests after an upgrade | [page-hash-collision.md](bugs/page-hash-collision.md) |
| Temporary tables after `BLOCKED` | [four-small-deviations.md](bugs/four-small-deviations.md) |
| Large requests that wait for buffers; the lock after a lost response | [large-requests-wait-for-each-other.md](bugs/large-requests-wait-for-each-other.md), [write-lock-after-a-lost-response.md](bugs/write-lock-after-a-lost-response.md) |
| `ALTER COLUMN` beside orphans | [alter-column-violation-count.md](bugs/alter-column-violation-count.md), [alter-column-beside-many-orphans.md](bugs/alter-column-beside-many-orphans.md) |
| Shedding after throttling | [slow-node-after-a-stall.md](bugs/slow-node-after-a-stall.md) |
| The shared memory in a takeover | [takeover-waited-for-a-snapshot-after-moves.md](bugs/takeover-waited-for-a-snapshot-after-moves.md) |
| A takeover by a slow successor | [claim-on-an-impaired-node.md](bugs/claim-on-an-impaired-node.md) |
| Nearly full links | [hedges-on-a-full-link.md](bugs/hedges-on-a-full-link.md) |
| The sum of the memory limits | [sum-of-memory-limits.md](bugs/sum-of-memory-limits.md) |
| Delayed refusals; WebSockets | [delayed-refusals-and-drains.md](bugs/delayed-refusals-and-drains.md), [websocket-commit-behind-waiting-requests.md](bugs/websocket-commit-behind-waiting-requests.md) |
| A `DELETE` at the size limit; bursts of transactions | [delete-at-the-size-limit.md](bugs/delete-at-the-size-limit.md), [burst-of-transactions.md](bugs/burst-of-transactions.md) |
| A revoked token's cursors | [revoked-tokens-on-idle-sockets.md](bugs/revoked-tokens-on-idle-sockets.md) |

An original of 0.5.0 needs `--adopt-archive` if its node's clock was 4 s behind at its creation, and the archive's has gained 5 s since. No fix was tried.

One commit in a million once failed outside a kill, on three nodes with links of 60 MB/s. Its cause is unknown, and it has not been reproduced.

If the first upgraded node has a wrong admin token, it encrypts the secret under that one. A node cannot know the token of the earlier release, so the changelog's first step requires the same token.

## Leads

Independent model testers noted these, mostly from the code. None has been shown to break a promise in a repeated run with a control.

**Storage and cluster**

- An import of 5 MB on a node that is drained for hanging uploads takes 60 s.
- The message that the previous log stores are no longer needed did not come in 1 of 42 runs. By reading, it is lost if the reporting node starts just after the last old log is collected.
- A node whose downloads hang only above 2 MiB may be fenced after each join. A burst may fence a node whose link is much slower than its peers'.
- On links of 0.6 MB/s, a debug build committed 7% less than an earlier release build, and 22% in one pair of four.
- A recovery with `--timestamp` keeps an engine entry for each changed database: 954 MB at 40,000, and not tried at 400,000.
- A copy whose original had deleted its log once lacked its last second without an error.
- With a long `--read-lease`, a sealed and isolated node may keep writing reports, and stop a starting node's archiver.
- Two recoveries from 0.5.0's part of an archive exited with 4 without naming an incomplete database. One missing blob may block the restores of every database in its history step.
- Hanging fetches of three or more databases can take all 480 permits for GETs for 30 s. If the main bucket refuses only segments, to all nodes, writes wait at a sixth of the budget.
- Over TLS, an emptied log store may cause a storm of handshakes. One failed check of a retired log bucket counts its objects as deleted.
- Loads of cold databases count as a burst of transfers, which may delay the detection of a slow link while the cache is full.
- The sweep of probes lists all of `log/` on S3 Express.
- A node whose backlog filled its link was once [fenced after a stall](bugs/slow-node-after-a-stall.md#leads). Three runs had a request of 32 s, probably while all nodes drained at once.
- A token secret that was replaced under 0.2.0 is never recorded as retired.
- After stalls on links of 1.8 times the demand, writes once waited 30 s while the links were not full. `is_fast` passes without samples, so a slow node may return while it ignores them.
- libfaketime does not change the runtime's clock, so steps of the clock and upgrades that last over a day were not tried on real processes.
- A live node could rewrite its own damaged node record.
- Receipts of idle shards that moved often expired after 11 minutes. Late PUTs can leave objects under `probes/`.
- With one link cut for good, a write once took 25 s, and an end of the cut was fenced three times.
- An entry node of 0.3.0 asks for no snapshot after a revocation.
- A node with only the old admin token that restarts last in a rotation removes the new token's copy of the secret. A `cluster` object that is restored to its first version gets a new secret.
  Heartbeats that stall for 2 s pass for stopped nodes in the checks of the secrets.
- With 95% of all log PUTs failing, a busy node was fenced in one of three runs.
- Read-ahead skips blocks that a damaged cache still lists, so a scan took 2.7 s instead of 0.2 s. At a load average of 180, that once passed the statement timeout in `failing_cache_reads_change_no_result`.
- A receipt that is displaced from a full budget may let a keyed `BEGIN IMMEDIATE` run again. A forwarded `cancel` has no receipt, so its repetition may cancel a later statement.
- Folder markers under `segments/ID/` may prevent a log's collection. In one run of 0.4.1 under random SQL, a node exited without a panic, and its exit status was not recorded.
- At the standard load, 0.4.1 and 0.4.2 move up to 40 shards for balance, where 0.3.0 moved none. One of three runs with an outage of 8 s had a second takeover. Neither cause is known.
- An update of a database with pages of 512 bytes took up to 128 s under faults before its `STATEMENT_TIMEOUT`.
- Not tried: hanging checkpoints beside 0.3.0, a reset beside a damaged receipt file, a cloud store, and the files in `deploy/` other than HAProxy's.

**Resources**

- An idle connection keeps about 92 KiB after a large request, so 32,768 could hold a node near its memory bound, where it also fails new health checks.
- Under memory pressure, a tiny import once got 413 instead of 429. A waiting request takes about 40 KB, of which 5 are counted.
- An evicted write keeps its write lock for up to 30 s. `db cancel` probably misses a `describe`. Replays may be charged to a rate limit.
- Under memory pressure, a forwarded body over 2 MiB is sent again for 60 s instead of getting 429. A killed entry node may hold transfer slots for 300 s.
- `silent-nodes.lua` cannot tell a full node from a frozen one over TLS. A Kubernetes Service still uses a node that reaches the store but no peer.
- Unread WebSocket responses are in no account. `COMMIT; BEGIN IMMEDIATE` in one request keeps the old lock time. The recount of deferred keys ignores `cancel`.
- Abandoned read transactions may exhaust a database's 256 streams. Chromium's fragmented WebSocket messages may wait for buffers as chunked bodies do.
- Any client's `ROLLBACK` lets a replica's pull reserve the rate limit, which might starve writers.
- In an outage of the store, a rate-limited request, `cancel` and an invalid baton wait for the request timeout.

**SQL and clients**

- `ALTER COLUMN`'s guard ignores a full-text table whose content query fails, and a trigger that indexes only `typeof`.
- Changing a `WITHOUT ROWID` key from `INT` to `REAL` once failed on another column's orphan. An inner stored JSON column was once quoted in an outer one after an upsert.
- After a drop of a parent, each `RELEASE` scans the deferred keys. A `REGEXP` near its limit on case folding compiles for 2 s without a progress check.
- Django over WebSocket once lost a write.
- A Python connection with the admin token kept getting `BATON_INVALID` after its database was recreated. U+2028 in a text broke `turso-serverless`.
- After a `COMMIT` that got 403 or 429, Python's `executescript` once ran nothing. After a failed `COMMIT`, Rust's `ROLLBACK TO` may count as a script, after which writes autocommit.
- Rust and Python report a refused cursor in a transaction as invalid JSON.
- Deferred tokens of FTS4 can change `offsets` and `snippet`, and a condition on a compound query of mixed affinities can lose rows, also in 0.3.0. `EXCEPT` scans needlessly for two numeric affinities.
- `PRAGMA optimize` can fail under `query_only`. Transactions beyond 256 streams of a WebSocket get `STREAM_NOT_OPEN`. The npm package `libsql` fails a statement that was prepared before its transaction, as Rust does.
- A join on `generate_series` may repeat it for each row. One FTS4 `snippet` with `NEAR`, `NOT` and a descending order differed from SQLite's. `text_upper('ß')` and empty search strings differ from sqlean.
- `owner-fetch` does not repeat a response that breaks inside its body.
- One failed allocation while FTS5 connects may drop its `rank` setting. FTS3's `merge=` and then `ROLLBACK TO` may fail the `COMMIT`. Both showed only in a private build of SQLite.
- After Go's script `SAVEPOINT a; SAVEPOINT b; <a failure>; RELEASE b`, the next statement once autocommitted. With `WithSchemaDb`, a failed script may leave its connection aborted.
- Not tried: SQLite's later corrections for deliberately corrupt files, and browsers other than Chromium.

**Commands**

- `export --store` may give up after one large, late change, and ends at a transient error of its first request. It accepts a well-formed listing that omits keys.
- A down section that deletes by a pattern under an unlisted heading still runs. An index on an added column with `TEXT DEFAULT TRUE` of SQLite 3.40 is refused.
- The commands' timeout of 120 s once failed a migration that committed later. A file with an unknown FTS5 tokenizer is refused with only "SQL logic error".
- A stored generated column whose name is not UTF-8 is not compared with its expression. Some dumps use `writable_schema` without need.
- `2024-9-1-9-46_a` once ran after `20240901_1243_b`. The shell may take quadratic time for a long block comment, or a string with a quote on each line.
- An import of SQLite 3.40 once changed old rows' added defaults `0xFFFFFFFF` and `1.0`. A dump with a trigram document of 1.8 MB once took 90 s. A dump omits `sqlite_stat4`.
- A deferred violation or a savepoint passes between the migration files of one run. `V2.1__x.java` is probably ignored.
- One file's orphans failed a later file of the same migration run in 3 of 559 random sets. A dump once omitted an imported table named `sqlite_*`. A lone `/` or `go` line in a view may break a dump in `sqlite3`.
- After a unique index with `WHERE a != "c"`, `ADD COLUMN c` once made both exports unimportable. An added `INT DEFAULT -0.0` reads as a float in old rows.
- The terminal cuts a line of over 4,095 bytes that is typed ahead in the shell. A paste with CRLF and without brackets doubles the newlines in strings.
- An old default that an import reads as `0.5` can violate its column's `CHECK`. An indexed `DEFAULT ((0.50))` was refused.
- With `TERM=dumb`, Ctrl-C at the shell's prompt interrupts the next statement, which still commits. A terminal of width 0 gets tables with one character on each line.
