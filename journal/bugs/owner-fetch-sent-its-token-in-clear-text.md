# `owner-fetch.mts` could send its token in clear text

**Found by** an independent model tester of the clients, by reading. 0.5.0 has it.

**How it showed.** Behind a TLS proxy that keeps `Flotilla-Owner`, the second request went to the node's `http://` address, with its token.

**Cause.** The wrapper followed any value of that header. The Python driver checks it.

**Fix.** It ignores an owner without TLS if the client's URL has it, and one on loopback if that URL is not. **Twin:** a value that is no URL.

**Test.** "wrapper: the token neither loses TLS nor goes to a local process".

**Cost.** Such requests are forwarded, until `--advertise-url` names an `https://` URL.
