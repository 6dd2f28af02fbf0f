# Refused requests in transactions, fuzzing, and a reading of the code

## A refused request inside a transaction

`@tursodatabase/serverless` 1.4.1 sets its baton to null after any status other than 200. If an
application catches the error of one statement and continues, the rest of its transaction autocommits.
The engine already answered its own refusals with status 200. The refusals of the receiving node and of
routing (401, 408, 413, 429, 503, `OUTCOME_UNKNOWN`, and invalid JSON such as a lone surrogate) did not.

| Option | Result |
|---|---|
| Status 200 with the same baton | The transaction stays open without the statement, and a later `COMMIT` commits the rest. Rejected |
| Ask the owner to abort | An unreachable owner, or a token that it must not accept, is the usual cause of the refusal. Rejected |
| Encode a baton of a new stream, as the engine does | Its checksum covers the database's id, which the receiving node does not know. Rejected |
| Return the same baton with the prefix `!` | Needs no state and no key. The owner rolls the stream back when it sees the prefix. Chosen |

The success path keeps one more reference to the body and parses nothing.

- A request that starts with `COMMIT`, `ROLLBACK` or `close` keeps its HTTP status. Otherwise a client whose
  `ROLLBACK` is refused would stay in the aborted transaction, and its next `BEGIN` would
  fail. A lone `COMMIT` loses no statement, and its `OUTCOME_UNKNOWN` stays visible as a status.
- A body that is refused unread, as with 413, is read for 64 KiB or 1 s. That finds the baton, but not
  always the number of requests. Counting them would mean reading a body of any size from a sender without
  a token.
- Status 200 with an unread body needs the lingering close of an error response, or the client gets a reset.

A broken connection or a proxy's error still makes that client drop its baton. No server can change that.

## Temporary files of a dump import

A sort or a temporary table in a dump could grow until the volume's reserve. SQLite unlinks these files,
so they cannot be measured by name, and the volume's free space also changes with other transfers. The
import now opens its connection through a VFS that is the default one with a counted `xWrite` on temporary
files. The limit is twice `max_size_bytes`, since a sorter holds its runs and their merge.

The first test of it never ended: SQLite flattens `SELECT * FROM (endless LIMIT 900) ORDER BY random()`
into a top-900 sort of the endless query, whose file stays at 92 MB.

## Fuzzing

libFuzzer without a sanitizer, with overflow checks, on a shared machine at a load average of 50 to 150.
Each run took 45 to 100 s. SQLite's C code is not instrumented.

| Target | Runs | Executions | Found |
|---|---|---|---|
| `stored_formats` | 2 | 11,623,000 | A shard count of 0 divides by zero |
| `replay` | 3 | 1,095,000 | A page size of 0 divides by zero; two layers at one offset slice past a cached block |
| `peer_messages` | 2 | 1,748,000 | |
| `hrana` | 2 | 2,978,000 | |
| `sql` | 2 | 54,000 | |
| `websocket` | 1 | 4,963,000 | |
| `tokens` | 1 | 6,739,000 | |
| `dump` | 2 | 656,000 | |
| `sqlite_file` | 1 | 80,000 | |

All three findings need a valid checksum, so only a faulty writer could cause them. But each would abort
every node that claimed the shard, one after another. They are now reported as corruption, and the last
run of each target found nothing. `sql` is slow, at 250 to 500 executions a second, because each input
creates, commits to and deletes a database.

### Under AddressSanitizer

At `65daeae3`, `sql` ran for 30 minutes in two processes on two shared cores, with debug assertions and a shared corpus. Its **89,156 inputs found nothing**: no sanitizer report, panic or timeout.
That follows an [earlier run](one-failure-rule.md) of 31,000. The seeds were the statements of 634 tests, and the inputs reached 74,600 edges.

Rust was built by the nightly compiler with `-Zsanitizer=address` and libFuzzer's coverage passes. A wrapper in `CC` compiled `extension.c`, which includes SQLite, with Clang 19 and
`-O1 -fsanitize=address,fuzzer-no-link`, so SQLite's branches guided the search too. Let that wrapper compile the unused copy in `libsqlite3-sys` with `-O0`, or it adds minutes to the build.

This is weak evidence. Each process ran only 25 inputs a second, none above 703 bytes, and coverage was still growing. Leak detection was off.

## Bugs found by reading

The fuzzer found none of these: each needs large or specific input. The method was to list every assertion
and every allocation outside a memory account, and to ask how a tenant reaches it.

| Bug | Evidence | Fix |
|---|---|---|
| An `EXPLAIN` of a write that passes the response limit in its last row fails an assertion. SQLite reports it as a write, and ignores an interrupt after its last row | One request aborted a node | Do not interrupt an `EXPLAIN` |
| Connecting an FTS4 table compiles its content view, which connects the next table. SQLite's depth limits start anew in each statement | 250 tables on views of depth 400 overflowed the 16 MiB stack, with two requests | SQLite's allocator fails once a call has used 8 MiB of stack |
| A SQL export ran `pragma_table_list`, which compiles every view, without a memory limit | 15 views that each join the previous one with itself: 1.8 GB and 26 s | `pragma_index_info` shows `WITHOUT ROWID` too |
| A forwarded write's receipt, with its response of up to 32 MiB, stays until all earlier requests of its sender have finished. It counted against no limit | By reading; the test looks at the manifest's size behind an endless query | The sender reports the arrival of a response above 4 KiB, and the owner keeps only the receipt's key |

For the receipts, a limit per database was the other option. It would have to refuse a write at its commit,
since thousands of requests can be admitted before the first has run, and it would let one tenant's slow
query cause another's refusals.

Wrong guesses: chains of 9,000 views, 60,000 common table expressions and 9,000 cascading foreign keys all
end in SQLite's own "nested too deep" errors. A chain of 4,600 FTS tables, each the content of the next,
fits the stack.

## Left as it is

- Responses of up to 4 KiB in receipts have no byte limit of their own. They are bounded by the commit rate
  times the longest request.
- A node remembers each sealed incarnation and each sender for as long as its own incarnation lasts, at
  tens of bytes each.
- A revoked token passes the receiving node, so it can occupy the request buffers of its database's name.
- The duplicate code of six or more lines is trait and callback signatures, and test set-up.
  The engine's lexer and the dump splitter both split statements: one works on a whole text, and the other on chunks.

## Assumptions, checked against their sources

Read: the source of `object_store` 0.14.3 and of SQLite 3.55, the Hrana 3 specification, AWS's page on directory
buckets, and issue threads of S3-compatible servers. No cloud store was reachable, so none of this ran on S3.

| Assumption | Finding |
|---|---|
| A PUT and a GET report the same version of an object | **Wrong.** With suspended versioning, a PUT has no version id and a GET has `null` (versity/versitygw 2164, 2165). After a 409, the unchanged object then looked like a competitor's write, and the outcome like a final one, although a hedge could still succeed. `If-Match` uses only the ETag, so a version is now the ETag |
| Any `AWS_ENDPOINT_URL` works with any bucket | **Wrong** for S3 Express: the library then puts the bucket in the path, and Flotilla opened no session. It is now an error that says so. The suffix of access points, `--xa-s3`, was not recognized |
| Express listings are unsorted, and need a prefix that ends in `/` | The library appends the slash, and `Store::list` sorts. Sealing does not depend on a listing |
| Express accepts CRC64NVME | nidor1998/s3sync 45 reports that it does. The test store does not check the header |
| Sessions renew by themselves | Yes, 60 s before their 5 minutes end, but under a lock that all requests of that client wait for. A hedge cannot pass a stalled renewal, which can last up to the request timeout of 30 s. Left: the library's session provider is private |
| A wrong region is reported | Yes: the library turns the 301 into a message that names the region |
| `SQLITE_FCNTL_COMMIT_PHASETWO` follows a commit's truncation, and never a rollback | Yes, in `pager_end_transaction` |
| `log(B, X)` is NULL only for a base of 1 or a non-positive argument | Yes in 3.55. The guess that it is also NULL for a base below 1 was wrong |
| Hrana's messages, conditions, cursors and stored SQL | As specified. Departures: no Protobuf, and batons are random but unsigned. The specification ends a stream at an HTTP error, while ours keeps the baton valid |

## Starting during a store outage

The start-up check sent one GET eight times, whatever its error. So a node exited after 3 s of status 503, while
read-only credentials passed, and then failed after 30 s with no cause in the message.

Errors now have two classes. A status such as 500, 503 or 429, a timeout or a broken connection is waited out
for 5 minutes. Any other status, or a failure to connect, ends the start after 8 in a row. The check sends GET,
both conditional PUTs, DELETE and LIST, so each missing permission is named. A refused connection could be either
class. It counts as a wrong endpoint, which is the likelier cause at a first start.

## Dumps that did not restore

Thirteen unusual databases went through import, fork, both exports and a second import. 400,000 random floats,
UTF-16, NUL characters, virtual tables and the extreme page sizes came back exactly. An index whose text ends in a
comment gains a newline. Three SQL exports succeeded, and could not be imported:

| Database | Fix |
|---|---|
| A row written under `ignore_check_constraints` | The dump sets that pragma |
| A text of 20 MB of newlines, whose escaped literal exceeds 32 MiB | Texts above 16 MiB are hexadecimal |
| A leftover `sqlite_sequence`, and a column named `is_autoincrement` | SQLite's column metadata replaces a `LIKE` on the table's text |

## Slow or large operations

Release builds, on shared cores, with the test store's standard latency. One run each, unless a range is given.

| Operation | Before | After | Cause |
|---|---|---|---|
| `flotilla verify`, 1,024 shards, all segments deleted | 141.5 s | 1.5 s | Each failed shard discarded all logs and read its own again, five times, under one lock. An error under an unchanged node record is final, so it is now cached |
| Listing 400,000 databases on 4 nodes | 92 MB in 1.3-2.1 s | 40 pages of 2.3 MB, 0.17 s each | |

All pages together take longer than one response, since each member scans its databases for each page. Pages by
shard would be linear, but not sorted by name. A member returns only twice its share of a page and the name at which
it stopped, so the traffic does not grow with the number of members. Without `limit` the list is still complete,
because a caller that knows nothing of pages would silently miss databases.

**The serverless client's 10 MB value.** A mock server sent the same cursor body in four ways. Three runs each, on
busy cores, so only the ratios count:

| Framing | Chunks that the client sees | Time |
|---|---|---|
| `Content-Length`, as Flotilla does | 210 | 2.5-3.4 s |
| One HTTP chunk | 204 | 2.1-2.3 s |
| Delimited by the close | 204 | 2.1-2.7 s |
| gzip | 962 | 8.8-9.2 s |

Node.js delivers at most 64 KiB at a time, or 16 KiB after decompression, and a row must be one line. Nothing changed.

**VACUUM** holds the compacted copy, the new pages and the journal of the old ones. Its limit is on what remains: a
file of 392 MiB with 68 MiB of rows took 0.24 s. Without the journal the limit would be about 125 MB, and with shared
pages 250 MB, but a commit is one record in memory. Bounded memory needs a record that replaces a database's layers,
which is a new stored format. The limit stays.

## Closing a stream under overload

The engine never refused a request of an open transaction, so the first guess, that its admission kept the lock, was
wrong. There were two other causes:

| Refused by | What stayed | Fix |
|---|---|---|
| The receiving node's request buffers, which waiting writers can fill | The transaction and its write lock | A refused body is read anyway to find its baton. If it only closes a stream, it runs |
| The engine, outside a transaction | The connection and its stream permit | It counts as a request of a transaction |

Batons are unsigned, so exempt requests could have queued without a bound. A close of a stream without a connection
therefore runs in its own task, and only the 256 streams with one can wait for a thread.

A stall of 400 ms counted as nine idle windows, which lifted the rate limit: 100 of the next 100 requests passed, and now 5.
A stall of over 600 ms still ends the shedding.

## ALTER COLUMN

Sixteen schemas were altered and checked. `UPDATE t SET c = c` is not a neutral conversion:

| Case | Result | Fix |
|---|---|---|
| The key of a `WITHOUT ROWID` table, between `TEXT` and `INT` | No row was converted, and `integrity_check` failed, as an import of the exported file would | `quick_check` of that table, and an error |
| A key that `ON UPDATE SET NULL` refers to, from `TEXT` to `INT` | The children's references became NULL, because `'1'` is not `1` | An error, if any action ran and the schema has such a clause |
| `REAL` to `TEXT`, or to no type | 1.0 became `'1'`, or the integer 1 | The conversion casts them back |

Converting with foreign keys off would avoid the second error, but could leave orphans unnoticed.

## S3 Express sessions

`TokenCache::get_or_insert_with` holds its write lock during the renewal. The session's URL always follows from the
bucket's name, whatever the endpoint, so a mock server cannot receive it. Renewing ahead would take two clients that
alternate, or our own `CreateSession`. Neither is safe to release untested, so `docs/operations.md` states the limit.

## Exports that still fail

Of 19 more databases, 16 came back exactly from a dump. The others give an error, and are left:

| Database | Error |
|---|---|
| An FTS4 table that is out of date with its external content | The import's `integrity_check` |
| A table named `pragma_table_info` | The SQL export, whose function that table hides |
| 2,000 columns, and rowids that must be stated | The SQL export, which would select 2,001 |

## The deployment examples

`systemd-analyze verify` accepts the unit, and a Kubernetes 1.34 API server accepts the manifest under the `restricted` Pod Security Standard. Neither has been run, nor has the Dockerfile.
