# `flotilla_db` waited 60 s beside healthy nodes

- **Found by** an independent model tester of the clients.
- **How it showed.** A request of 10 MB to a frozen owner, and a query to a node that was cut from its peers and the store, took the whole timeout.
- **Cause.** The driver probed only after it had sent the request, and only `/version`, which an isolated node answers.
- **Fix.** It probes while it sends, and probes `/health`. It leaves an isolated node if another is healthy, and never a draining one. The two cases then took 2.4 s and 0.5 s.
- **Test.** `test_large_request_leaves_a_node_that_reads_nothing`, and `test_query_leaves_an_isolated_node`.
- **Cost.** None.

A second tester found a twin: with TLS, a node that froze during a socket's first request was never left. The session tickets made the socket readable, which ended the watch. The driver now waits for
decrypted bytes, and that case took 3 s. The test is `test_session_tickets_do_not_count_as_a_response`.

A third tester found that an isolated node reported only its drain after `SIGTERM`, so the driver waited there again. `/health` now reports the isolation first.
The test is `health_check_reports_the_isolation_of_a_draining_node`.
