# A read-only token could fill the stored responses

Found by an independent model tester of the clients.

**How it showed.** A read-only token sent a key, a large query and an unknown `sql_id`. The response went into the log, and counted against the database's 4 GiB,
at which its keyed writes are refused.

**Cause.** A response is stored if another attempt at the request could commit. That was decided from the request alone, and an unknown text may be a write.

**Fix.** It also needs write access.

**Test.** `read_only_token_stores_no_response`, which failed before.
