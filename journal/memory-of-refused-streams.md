# Retries kept the memory that caused their refusal

**Found by** an independent model tester of the engine. 0.3.0 has it too.

**How it showed.** Twenty streams that had set `analysis_limit` filled their database's memory with compiled statements. Every request then got `OUT_OF_MEMORY` while they retried.
One such stream on each of 2,000 databases did the same to a node.

**Cause.** A stream with a connection pragma or temporary objects keeps its connection, and a refusal renews its idle time.

**Fix.** That refusal drops the connection if the baton carries all its state, and otherwise most of its compiled statements.

**Test.** `refusal_frees_the_memory_that_its_stream_can_restore` failed before.

**Open.** The first refusal still happens: in the second case, other tenants recovered, but 2 of 2,000 requests were still refused after 76 s.
A silent stream keeps its memory for 60 s. A pooled connection's statements also count against the next request, so a small query can get
`SQLITE_NOMEM` while others hold the burst pool. A limit of the cache in bytes was not tried. `small_query_needs_no_burst_memory_for_cached_statements` is expected to fail.
