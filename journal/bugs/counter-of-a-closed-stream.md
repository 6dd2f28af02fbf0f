# `SELECT last_insert_rowid()` returned 0 in Go's pool

**Found by** an independent model tester of the clients, by reading. 0.5.0 has it.

**How it showed.** With a pool of one connection, the query returned 0 after an insert, and an `INSERT` that used the function stored 0.

**Cause.** The pool closes its stream between calls, and the counters are in the baton. **Twins:** `changes()`, and Rust's and Python's `libsql`, which close their stream with each write outside a transaction.

**Fix.** For these clients, a stream's first statement gets `UNSAFE_REQUEST` if it calls either function before `RETURNING`. Carrying the counters in `base_url` would give the right value, but would make every
client that inserts depend on the public URL, and put rowids in proxies' logs.

**Test.** `counter_of_an_earlier_call_is_refused` and `counter_is_refused_if_the_client_has_closed_the_stream_of_its_write`.

**Cost.** A stream's first statement is tokenized once more.

**Remaining.** A transaction that begins after the write starts with 0, as on a new connection.
