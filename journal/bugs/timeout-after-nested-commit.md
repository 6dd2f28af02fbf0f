# A query ignored its timeout after a commit of its own

Found by an independent model tester of the clients.

`SELECT optimize(t), <an endless subquery>` on an FTS4 table ignored the timeout and `cancel`. A call that has committed must succeed,
so its progress checks stopped at any commit, including that of the statement which `optimize` runs.

Only the commit of the outermost statement stops them now. A query that fails later keeps its optimization, which changes no row.
The test is `query_stops_at_its_timeout_after_a_commit_of_its_own`.
