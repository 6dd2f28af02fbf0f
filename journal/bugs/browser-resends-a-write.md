# In a browser, a write ran twice when its node failed

**Found by** an independent model tester of the clients. 0.3.0 and 0.4.0 have it.

**How it showed.** `@libsql/client/web` ran in Chromium, behind HAProxy. After a kill or a pause of the owner, every call succeeded, and 4 or 5 of 6 running inserts were stored twice.

**Cause.** Chromium resends even a POST if a reused connection ends before the first byte of the response.

**Fix.** Nodes and `haproxy.cfg` close the connection after a request with `Origin`, a preflight too. The application then gets a network error.

**Test.** "a browser cannot reuse a connection, on which it would resend a write", which failed before. It checks the headers; the tester's script covers the kill.

**Twins.** A proxy that serves the page from the same origin reuses the connections of its other requests. Node.js does not resend.

**Cost.** Each HTTP request of a browser needs a new connection: one more round trip, or two with TLS 1.3.

**Open.** An independent model tester of this fix got duplicates with HTTP/2 at HAProxy, which has no `Connection: close`, and behind a TCP balancer after `<link rel=preconnect>`.
A node gets the same requests as from a page that writes twice. `write_that_a_browser_resends_runs_once` replays that, and is expected to fail.
