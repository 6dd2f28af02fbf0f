# libSQL's functions and vector indexes

## Problem

LangChain's and Mastra's vector stores failed at their first statement, and a file from Turso with a vector index or
`RANDOM ROWID` did not import.

## Decisions

**Functions are entries of SQLite's built-in table.** `sqlite3_create_function` would allocate about 80 definitions for
each connection. The built-in table is process-wide, so opening a connection costs nothing more, and a connection that
databases share holds no state for them. The two table-valued functions are registered at first use, as `json_each` is.

**A vector index is a partial index whose condition is always false.** The options, none of the others built:

| Option | Drawback |
|---|---|
| An ordinary index on an identity function | Stores each vector twice. libSQL's files, whose B-tree is empty, fail the integrity check |
| An ordinary index on a function that returns NULL | The same failure, and the function does not know the column's dimensions |
| A graph, as in libSQL | Far more code, approximate answers, and each insert rewrites many pages of the log |

The added condition gets the column's type, so it also validates each vector. `vector_top_k` runs an `ORDER BY ... LIMIT`
on the table, and so inherits the timeout, the memory limit and the count of rows read.

**Sums keep libSQL's order and precision**, so distances have the same bits, which `tests/clients` checks. That order
cannot use SIMD, so `vector_top_k`, which shows no distance, sums in 32 lanes. For the top 10 of 10,000 x 768, its median CPU time
fell from 52 ms to 23-38 ms, in separate runs on a busy machine; the ordered sum took 44 and 36-42 ms in the same runs. The goal was
20 ms. In the profile, the sums are now 14%, copying and zeroing 27%, and finding the 10,000 pages in the node's cache 12%.

**`RANDOM ROWID` is one token for the parser.** The amalgamation has only the generated parser tables, and they have a
rule for a table option of one name.

## Wrong guess

The rowid of `vector_top_k` was first the row's number. LangChain joins on `top_k.rowid` instead of `id`, and got the wrong
documents without an error.

## The speed of the exact search

The nearest 10 of 10,000 vectors of 768 dimensions took 23-38 ms of a node's CPU time, and 36-42 ms with `ORDER BY vector_distance_cos(...)`. A local file with Python
`libsql` 0.1.11 took 48-50 ms. These are medians of 20 queries on a busy 32-core AMD EPYC virtual machine.
