# Django's bulk operations exceeded the server's limits

- **Found by** an independent model tester of the clients.
- **How it showed.** `bulk_update` of 1,600 rows and a filtered `in_bulk` got `too many SQL variables`, and `bulk_create` of 36 MB exceeded the request limit.
- **Cause.** `max_query_params` was the exact limit, and Django sends more parameters than it counts. No batch size considered bytes, in SQLAlchemy either. A prefetch or a deletion puts all keys in one statement.
- **Fix.** The limit is 999, as in Django 5.2's own backend. Batches of both frameworks end at 16 MiB. A list of over 100 keys is sent as literals. With 100,000 rows, `bulk_create`, upserts, `bulk_update`, `in_bulk`, a prefetch, changes of a many-to-many relation and a cascading deletion then all succeeded.
- **Test.** `test_bulk_operations_exceed_the_limits_of_one_statement`, and `test_inserted_rows_may_exceed_one_request`.
- **Cost.** `bulk_create` takes up to 33 times as many requests.
