# `django-libsql-backend` never committed over WebSocket

- **Found by** a model audit of the manual.
- **How it showed.** Over `ws://`, a write outside `atomic()` succeeded and was lost. The refusal covered only HTTP.
- **Cause.** The backend leaves `libsql-client` in the mode that begins a transaction before a write, and Django assumes autocommit.
- **Fix.** Its stream starts with `PRAGMA foreign_keys = ON` and `PRAGMA legacy_alter_table = OFF`. On such a stream the implicit `BEGIN `, which ends in a space, gets `UNSAFE_REQUEST`. Reads and `atomic()` work.
- **Test.** `test_django_libsql_backend_is_refused_where_it_would_lose_writes`.
- **Cost.** Another program of that client with the same two first statements must begin its transactions explicitly.
