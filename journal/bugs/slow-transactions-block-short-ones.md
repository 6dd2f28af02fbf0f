# Slow statements in transactions stopped the short requests of other databases

**Found by** an independent model tester of the [limit on threads](slow-request-threads.md), which caused it. No release had it.

**How it showed.** 100 databases each ran four reads of 1 s after `BEGIN`. On another database, `SELECT 1` after `BEGIN` waited 30 s and lost its
transaction. With one such statement in each of 1,100 write transactions, even a plain `SELECT 1` took 57 s.

**Cause.** A request with a connection cannot run again, so it was never evicted. A reader took one of 384 permits before it was known to be slow, and a
writer had no limit but the node's 1,024 threads.

**Fix.** The permits are gone. Both kinds start at once, and form a second class of evictable jobs, with half of the threads. Past that limit, the one that has
computed longest fails as a whole and loses its transaction, as after abandonment. The classes are separate, so that a burst of plain queries aborts no transaction.

Reserving permits for each database's first request was rejected: slow transactions on enough databases would take those too.

**Twins.** Second runs still wait for a permit, but they are known to be slow.

**Tests.** `short_transaction_commits_during_endless_queries_in_other_transactions` on a real node, and
`evicted_request_of_a_transaction_aborts_it_and_frees_the_write_lock`. They replace `readers_in_transactions_share_a_limit_that_spares_writers`, which asserted the faulty wait.

**Cost.** Above 512 slow requests in transactions on one node, the excess transactions abort with `QUEUE_TIMEOUT`. That includes requests that wait for pages in a store outage.
