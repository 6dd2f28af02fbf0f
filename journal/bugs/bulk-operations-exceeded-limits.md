# Django's bulk operations exceeded the server's limits

- **Found by** an independent model tester of the clients.
- **How it showed.** `bulk_update` of 1,600 rows and a filtered `in_bulk` got `too many SQL variables`, and `bulk_create` of 36 MB exceeded the request limit.
- **Cause.** `max_query_params` was the exact limit, and Django sends more parameters than it counts. No batch size considered bytes, in SQLAlchemy either. A prefetch or a deletion puts all keys in one statement.
- **Fix.** The limit is 999, as in Django 5.2's own backend. Batches of both frameworks end at 16 MiB. A list of over 100 keys is sent as literals. With 100,000 rows, `bulk_create`, upserts, `bulk_update`, `in_bulk`, a prefetch, changes of a many-to-many relation and a cascading deletion then all succeeded.
- **Test.** `test_bulk_operations_exceed_the_limits_of_one_statement`, and `test_inserted_rows_may_exceed_one_request`.
- **Cost.** `in_bulk`, `bulk_update` and batches with expressions or composite keys take more requests.

## The fix made `bulk_create` time out

An independent model tester found it before the release. With 999 parameters, 5,000 rows of 25 fields took 129 requests instead of 4. With a round trip of 50 ms and another writer, that exceeded the 5 s of the write lock.
`bulk_batch_size` now counts what Django sends, with a margin of 32 for each expression, and fills 30,000 parameters. That case takes 5 requests. A batch of `bulk_update` has at most 1,000 rows, since its `CASE` is quadratic.
`test_bulk_operations_take_few_statements` failed before.

## The margin made `db_default` fields time out

Another independent model tester found it before the release. Each `db_default` is an expression and counted as 32 parameters, so 10,000 rows of 10 such fields took 108 requests instead of 4.
The estimate now counts the leaves of defaults, functions and arithmetic, plus 3 for each operation with arguments. Subqueries, `Case` and raw SQL keep the margin.
Conversely, one field with a subquery of 40 parameters exceeded the limit in batches of 937 rows. Such batches have Django's 500 rows again.
`test_bulk_create_counts_the_parameters_of_defaults_and_functions` and `test_bulk_create_of_one_field_leaves_room_for_a_subquery` failed before.
