# One FTS4 search ended two nodes

**Found by** an independent model tester of the engine. 0.3.0 has it too.

**How it showed.** `matchinfo` with a search text that has `NOT` and `NEAR` ended the owner with SIGSEGV. The entry node repeated the read, which ended the successor.
A read-only token and a bound argument sufficed.

**Cause.** SQLite 3.55.0 defers a token that looks expensive: it tests each row's text instead of reading the token's index entries. To count a deferred phrase, it walks
a larger part of the query, and the right side of `NOT` has no array for the counts.

**Fix.** `SQLITE_DISABLE_FTS4_DEFERRED` removes the mechanism. SQLite's history names further invalid accesses with deferred tokens, which one null check would have left.

**Twin.** While `matchinfo` counted the matches of `NEAR`, it also tested the rest of the query, whose cursors were on another row. It counted 1 row of 3.

**Tests.** `matchinfo_accepts_not_and_near_beside_long_rows` ended with SIGSEGV before, and `matchinfo_counts_near_in_rows_that_the_query_omits` failed.

**Cost.** An FTS4 search for a rare and a very common term reads the index entries of both, as FTS3 does. This was not measured. `matchinfo` has exact counts for such a term instead of estimates.
