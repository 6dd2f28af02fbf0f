# Some statements ignored their timeout while they were compiled

**Found by** an independent model tester of the engine, in 0.4.0.

**How it showed.** A query with 2,000 long terms in `ORDER BY` or in aggregates kept its core past the timeout and `cancel`. So did the rename of a column that a view names 400,000 times.

**Cause.** These loops take quadratic time, and neither run an opcode nor allocate.

**Fix.** They check progress. Other loops of the compiler were not searched.

**Test.** `comparisons_of_terms_and_renames_check_their_progress` counts the checks.

**Twins.** Another independent model tester of the engine found two in our own corrections: the search of all virtual columns for each reference to one, from 0.4.1, and the comparison of
the terms of an `EXCEPT` for each column of a condition, from 0.4.0. They ran for 37 and 45 s under a timeout of 2 s. Both now charge each step, and still take quadratic time until the timeout.
`searches_of_virtual_columns_and_compound_terms_check_their_progress` failed before.

**A new connection** parsed its schema before it had a deadline, which took 21 s for a crafted one. A first prototype was not kept, because `DROP TABLE` then timed out too. The parse now has the request's deadline, but at least
`--statement-timeout`. So only a schema that takes longer than that fails each request, and a higher `statement_timeout_ms` lets its tenant drop it. `opening_a_connection_stops_at_the_timeout` was expected to fail before.
