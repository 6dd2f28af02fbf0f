# One FTS4 search ended two nodes

**Found by** an independent model tester of the engine. 0.3.0 has it too.

**How it showed.** `matchinfo` with a search text that has `NOT` and `NEAR` ended the owner with SIGSEGV. The entry node repeated the read, which ended the successor.
A read-only token and a bound argument sufficed.

**Cause.** SQLite 3.55.0 defers a token that looks expensive: it tests each row's text instead of reading the token's index entries. To count a deferred phrase, it walks
a larger part of the query, and the right side of `NOT` has no array for the counts.

**Fix.** The count omits the right side of `NOT`. The first fix, `SQLITE_DISABLE_FTS4_DEFERRED`, made a search for a rare and a common term 50 times slower.

**Twins**, from SQLite's history. With deferred tokens, `snippet` read freed positions, and a phrase matched after its last row.
While `matchinfo` counted the matches of `NEAR`, it also tested the rest of the query, whose cursors were on another row. It counted 1 row of 3.

**Tests.** `matchinfo_accepts_not_and_near_beside_long_rows` ended with SIGSEGV before, and `matchinfo_counts_near_in_rows_that_the_query_omits` failed. On unchanged SQLite, the SQL of
`finished_phrase_matches_no_row_beside_a_deferred_token` returns an extra row, and that of `snippet_reads_no_positions_of_a_restarted_phrase` fails under AddressSanitizer.

About 24,000 random searches with `matchinfo`, `snippet` or `offsets` on 200 tables ran once under AddressSanitizer. Unchanged SQLite crashed on 16 tables.
With these patches it crashed on none, and each search returned the same docids as without deferred tokens.

**After 0.4.0.** `matchinfo` counted too few rows for a `NEAR` whose tokens were all deferred. The cheapest token of each such group is now loaded, so a search for a rare term beside
a `NEAR` of common ones reads one long list of rows. `matchinfo_counts_near_of_common_tokens` failed before.
