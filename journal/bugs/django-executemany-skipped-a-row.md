# `executemany` of `django-libsql-backend` committed the rows after a failed one

- **Found by** an independent model tester of the clients.
- **How it showed.** Outside `atomic()`, rows 1 and 3 committed around a duplicate, and the caller got an `AttributeError`.
- **Cause.** The client sends one step for each row to `/v1/batch`, without conditions or a transaction.
- **Fix.** If a step of such a batch fails, the request is refused with that step's error, and commits nothing. Refusing all such batches would have broken calls that work, and stopping at the failure would give the steps another meaning.
- **Test.** `test_django_libsql_backend_is_refused_where_it_would_lose_writes`.
- **Cost.** A program that sends the same bytes with Python's `urllib`, and expects the other rows to commit, gets that refusal too.
