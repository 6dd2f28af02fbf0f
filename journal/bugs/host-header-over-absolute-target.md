# `Host` overrode an absolute request target

**Found by** an independent model tester who compared the server with the specifications.

**How it showed.** With `--domain`, a request for `http://a.DOMAIN/` with the header `Host: b.DOMAIN` ran on database `b`. With two `Host` headers, the first decided.

**Cause.** The selection read only the first `Host`. RFC 9112, section 3.2, gives an absolute target precedence, and demands status 400 for two such headers.

**Fix.** `find_host` follows that, for the selection and for the inferred public URL. A repeated `x-namespace` is refused too, since a proxy may have checked the other value.

**Tests.** `absolute_target_precedes_the_host_header` and `repeated_selecting_header_is_refused`.

**Cost.** None.
