# Slow queries ran for hours after their clients had left

**Found by** an independent model tester of stress.

**How it showed.** 700 databases each got four endless queries, whose clients disconnected. Five minutes later the node still had 2,044 threads, and
answered 429 to every tenant.

**Cause.** The engine checked for abandonment only until admission, and the statement timeout leaves out the wait for a core. So the queries needed
2,030 × 10 s on two cores, and [their threads](slow-request-threads.md) kept the memory pressure up.

**Fix.** Abandonment, which includes `--request-timeout`, interrupts the job. The whole request then fails without effect. One with the write lock or
a connection first gets `--statement-timeout` of real time, so that a client can still send a write and leave. A keyed request inside a transaction is never
abandoned, so the timeout of its transaction has the same effect.

**Twins.** The interruption also ends a wait for a page, for a time slice or for the write lock. It does not reach the commit.

**Tests.** `endless_queries_get_a_bounded_number_of_threads_and_stop_with_their_clients`, `abandoned_query_stops_and_its_baton_stays_valid`,
`abandoned_write_stops_as_a_whole_after_the_statement_timeout`, `request_that_outlasts_its_transaction_stops_and_aborts_it`.

**Cost.** A token for each request, and a timer for each one in a transaction. On a saturated node, a write whose client has left may be discarded where it used to commit late.
