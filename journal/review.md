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
- The duplicate code of six or more lines is trait and callback signatures, test set-up, and the fields of
  the admin API's database in the server and in the command line. The engine's lexer and the dump splitter
  both split statements: one works on a whole text, and the other on chunks.
