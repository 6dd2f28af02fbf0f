# After a lost response, the Python client autocommitted its later writes

**Found by** an independent model tester of the clients.

**How it showed.** The response to a statement of a transaction was lost. `rollback()` then failed with `BATON_REUSED`, and every later write
committed at once, also those that the application rolled back.

**Cause.** The client sends `ROLLBACK` or `COMMIT` with `close`. `Job::reject` returned no baton for a pipeline with `close`. The client keeps its
transaction flag after any error, so it omitted `BEGIN` on its new stream.

**Fix.** A rejected request inside a transaction always gets the baton of an aborted transaction, as it did from a forwarding node. Statements
fail until a `ROLLBACK` succeeds.

**Twins.** The Rust client, and a `COMMIT` that the engine refuses for memory or overload, take the same path.

**Tests.** `test_nothing_autocommits_after_a_lost_response` loses the response to an `INSERT`, a `COMMIT` and a `ROLLBACK` of the real client, and failed
in all three cases before. `refused_commit_leaves_an_aborted_transaction` covers the engine.

**Cost.** None.
