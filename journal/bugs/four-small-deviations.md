# Four small deviations from the manual

**Found by** an independent model tester of the engine. 0.3.0 has all four. The tests of both fixes failed before.

| How it showed | Cause | Result | Test |
|---|---|---|---|
| A pipeline that only closed its stream got 429 `RATE_LIMITED` | Only the limits on load exempted it | The rate limit does too | `rate_limit_admits_the_close_of_a_stream` |
| `PRAGMA integrity_check` reported damage in a transaction beyond the size limit | Its reads spill a page, and SQLite turns the error into rows | A step that returns a row after that error fails with `SQLITE_FULL`. A spill that passes the memory limit was not examined | `integrity_check_beyond_the_size_limit_reports_no_damage` |
| A write that gets 403 `BLOCKED` drops its stream's temporary tables. The next request reports that | The block refuses to publish what SQLite has already committed. Only dropping the connection undoes the request's changes to temporary tables | Open: see below | `blocked_write_keeps_the_temporary_tables_of_its_stream` is expected to fail |
| A transaction that starts with `CREATE TABLE IF NOT EXISTS` got `SQLITE_BUSY` at its next write | If the table exists, SQLite only reads | Kept, and documented. Local SQLite does the same. Holding the lock would block other writers for a transaction that has written nothing. `BEGIN IMMEDIATE` avoids it | None |

## Options for `BLOCKED`

Neither was built, since the loss is reported, and each would cause a worse bug.

| Option | Why not |
|---|---|
| Refuse a request with a write before it runs | It also refuses those that commit nothing, such as `CREATE TABLE IF NOT EXISTS` or a write to a temporary table |
| Keep the connection, and discard its unpublished pages | A refused request would keep its changes to temporary tables and settings, and the caches of SQLite and its virtual tables would hold the discarded rows |
