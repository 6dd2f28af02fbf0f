# A vector search for each selected row ran for every row

**Found by** an independent model tester of the engine. The fix of [a repeated search](repeated-vector-search.md) caused it, and no release has it.

**How it showed.** A join that searches for the neighbours of one user's 5 documents searched for all 5,000, and timed out.

**Cause.** The high cost of the search hid that of the loop which selects the user, so the planner put that loop last.

**Fix.** The high cost applies only if the arguments depend on no other table of the join. Other searches have the cost that they had in 0.4.1.

**Test.** `search_for_a_column_runs_only_for_the_selected_rows` failed before.

**Cost.** As in 0.4.1, a search whose argument is a column can become the inner loop of a filtered table.

**A later twin.** A search in a correlated subquery, such as `EXISTS`, ran for each outer row, even with constant arguments. Its cursor stays open between those rows, so it now keeps up to 4,096 results,
and repeats them while the arguments are equal and no trigger has changed a row. An independent model tester found that the first version lacked the second condition.
`search_with_constant_arguments_in_a_subquery_runs_once` was an expected failure, and `repeated_search_has_the_rows_of_its_arguments` covers unfinished and long results.
