# Retries kept the memory that caused their refusal

**Found by** an independent model tester of the engine. 0.3.0 has it too.

**How it showed.** Twenty streams that had set `analysis_limit` filled their database's memory with compiled statements. Every request then got `OUT_OF_MEMORY` while they retried.
One such stream on each of 2,000 databases did the same to a node.

**Cause.** A stream with a connection pragma or temporary objects keeps its connection, and a refusal renews its idle time.

**Fix.** That refusal drops the connection if the baton carries all its state, and otherwise most of its compiled statements.

**Test.** `refusal_frees_the_memory_that_its_stream_can_restore` failed before.

**Open.** The first refusal still happens: in the second case, other tenants recovered, but 2 of 2,000 requests were still refused after 76 s.
A silent stream keeps its memory for 60 s. `idle_stream_with_a_pragma_causes_no_refusal` is expected to fail.

## Statements of a pooled connection

They count against the next request, so a small query got `SQLITE_NOMEM` while others held the burst pool.

**Fix.** While the database is throttled, the node is under memory pressure, or the burst pool is over half full, a connection that leaves the pool drops statements until half of the database's base memory is free.

**Tests.** `small_query_needs_no_burst_memory_for_cached_statements` failed before. `statements_do_not_run_behind_a_begin_or_pragma_without_memory` had used this bug to fail an allocation.
It now uses a large schema, and still fails without [its fix](begin-without-memory.md).

**Cost**, not measured: in those states, a database that holds over 1 MiB compiles its statements again.
