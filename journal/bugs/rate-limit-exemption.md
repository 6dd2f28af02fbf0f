# Transactions in a loop, and exports, passed a rate limit

Found by an independent model review of the manual's caveats.

**How it showed.** At one request a second, a client that sent `INSERT; COMMIT; BEGIN` in each request was never refused. Nor were the exports of a database's token.

**Cause.** A request with the baton of a transaction was exempt as a whole, also for what it ran after that transaction. Exports were not counted.

**Fix.** The exemption only defers the charge. The engine asks for it before the first statement outside a transaction, and if it is refused, that statement and the
later ones fail with `RATE_LIMITED`. The earlier `COMMIT` stands. The engine's own state decides, so `RELEASE`, `OR ROLLBACK` and a made-up baton are covered, which an
examination of the SQL text would have missed. An export with a database's token counts as one request. The admin token's does not, so that backups go on.

**Tests.** `rate_limit_counts_the_transactions_that_follow_an_exempt_one` and `rate_limit_counts_the_exports_of_a_database_token`. Both failed before.

## A refused BEGIN on a WebSocket

An independent model tester of the latest fixes pipelined inserts behind `COMMIT; BEGIN`. The `BEGIN` got `RATE_LIMITED` as the error of a statement, which left the stream usable,
so the next insert autocommitted. That error now closes a WebSocket stream, as a refused request and a cancellation do. This also covers a `BEGIN` that a sequence skips after another
refused statement. Over HTTP the rest of the pipeline is refused, and the client sees the error before its next one. `rate_limited_begin_stops_the_requests_behind_it_on_its_stream` failed before.

**A regression, found by an independent model tester.** The serverless client follows each `COMMIT` with `SELECT 1`, to learn that its transaction has ended. When that was refused, its next atomic batch had
no `BEGIN`, and committed in part. That one text is no longer charged. `rate_limit_spares_the_autocommit_probe_after_a_commit` failed before.
