# Closed cursors of `flotilla_db` stayed open on the server

- **Found by** an independent model tester of the clients.
- **How it showed.** After 16 idle connections had closed a large cursor early, a result of 40 MB failed.
- **Cause.** `close()` kept the socket until the connection's next statement.
- **Fix.** Outside a transaction it disconnects. Inside one that would abort the transaction, whose time limits end the cursor.
- **Test.** `test_closed_cursors_end_their_queries_on_the_server`.
- **Cost.** None.
