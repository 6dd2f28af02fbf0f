# vector_top_k returned wrong rows

An independent model tester of the clients reported it, but its trigger was lost. Reading the code and trying its edge cases gave these.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `id` had the values of a column named `_rowid_` | The search selected that name | It selects the first name of the rowid that no column has, or fails | `search_returns_rowids_if_columns_hide_their_names` |
| Vectors with very large or very small elements came in rowid order | 32-bit sums of squares, or their product, overflowed or underflowed | Such sums are computed again in 64 bits, as are those of the other element types | `search_is_exact_for_very_large_and_very_small_elements` |
| `'metric=l2', 'metric=cos'` meant `l2` | Only `l2` was parsed | The last option applies | `search_uses_the_last_metric_in_every_encoding` |

The index's name is now bound as a text, so it does not depend on the database's encoding. `vector_distance_cos` and
`vector_distance_l2` keep libSQL's 32-bit arithmetic. The cost of 64 bits for the other element types was not measured.
