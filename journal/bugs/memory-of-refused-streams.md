# Retries kept the memory that caused their refusal

**Found by** an independent model tester of the engine. 0.3.0 has it too.

**How it showed.** Twenty streams that had set `analysis_limit` filled their database's memory with compiled statements. Every request then got `OUT_OF_MEMORY` while they retried.
One such stream on each of 2,000 databases did the same to a node.

**Cause.** A stream with a connection pragma or temporary objects keeps its connection, and a refusal renews its idle time.

**Fix.** That refusal drops the connection if the baton carries all its state, and otherwise most of its compiled statements.

**Test.** `refusal_frees_the_memory_that_its_stream_can_restore` failed before.

That left the first refusal, and a silent stream kept its memory for 60 s: 2 of 2,000 requests were still refused after 76 s.

**Second fix.** The same memory is now freed before the stream's next request, and by the check of idle streams every 250 ms, while its database is short of memory. That is the case above half of
its limit, or above half of its base memory while the burst pool may refuse it. The release after a refusal is gone.

**Tests.** `idle_stream_with_a_pragma_causes_no_refusal` was expected to fail, and replaces the test above. `silent_stream_frees_the_memory_that_other_streams_need` is new. The run with 2,000 databases was not repeated.

**Cost**, not measured: in that state, such a stream opens a connection for each request. Another stream can still be refused for up to 250 ms.

## Statements of a pooled connection

They count against the next request, so a small query got `SQLITE_NOMEM` while others held the burst pool.

**Fix.** While the database is throttled, the node is under memory pressure, or the burst pool is over half full, a connection that leaves the pool drops statements until half of the database's base memory is free.

**Tests.** `small_query_needs_no_burst_memory_for_cached_statements` failed before. `statements_do_not_run_behind_a_begin_or_pragma_without_memory` had used this bug to fail an allocation.
It now uses a large schema, and still fails without [its fix](begin-without-memory.md).

**Cost**, not measured: in those states, a database that holds over 1 MiB compiles its statements again.
