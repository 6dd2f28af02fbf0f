# Turso's pushes used all streams of a database

- **Found by** an independent model tester of the fixes of replicas, before a release.
- **How it showed.** The 257th push in a minute got `TOO_MANY_STREAMS`, and so did every other client's transaction for 50 s.
- **Cause.** A push set `defer_foreign_keys` as a user would, which makes a stream keep its connection. The client never closes its stream.
- **Fix.** The push sets the pragma in privileged mode. SQLite resets it with the transaction.
- **Test.** `push_whose_stream_stays_open_keeps_no_connection`.
- **Cost.** None. Each push still closes its connection.
