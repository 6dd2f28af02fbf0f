# A reading pragma without memory dropped its stream's temporary tables

**Found by** an independent model tester of the memory limits. No release has it.

**How it showed.** `PRAGMA integrity_check` was refused with 429, and the stream's next request failed with `STREAM_EXPIRED`.

**Cause.** [An earlier fix](begin-without-memory.md) refused the request for every pragma without memory.

**Fix.** Only an assignment, `name = value` or `name(value)`, refuses its request.

**Test.** `reading_pragma_without_memory_fails_only_its_statement`.
