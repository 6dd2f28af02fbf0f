# A filtered vector search ran once for each row

**Found by** an independent model tester of the engine. 0.3.0 and 0.4.0 have it too.

**How it showed.** The manual's join, with an equality on an indexed column, timed out on 5,000 rows. On 200 rows its result was not nearest first.

**Cause.** `vector_top_k` gave the planner its 10 result rows as its cost, although it reads the whole table. So the search became the inner loop.

**Fix.** Its estimated cost is 10,000 rows, unless [an argument is a column](correlated-vector-search.md).

**Test.** `search_with_an_indexed_filter_runs_once` failed before.

**Limit.** Where SQL fixes the order of the loops, as on the right of a `LEFT JOIN` or a `CROSS JOIN`, the search still runs for each outer row.
