# A refused pull made a committed libSQL write look failed

- **Found by** a model's audit of the manual.
- **How it showed.** With a rate limit, a write committed and reported `RATE_LIMITED`, so the documented retry wrote twice.
- **Cause.** The client pulls after each write, and reports that pull's error as the write's.
- **Fix.** A pull of changes borrows up to 5 s from the rate limit and waits, while writes are refused. Other overloads have status 503, which the client repeats for 6 s. Each remaining error names `OUTCOME_UNKNOWN`. An exemption for each commit was rejected, since a pull names no writer and another replica could take it.
- **Test.** `pull_after_a_write_is_not_refused_by_the_rate_limit` in `crates/flotilla/tests/client_port/replicas.rs`, and `tests/clients/javascript/replica-writes.test.ts`.
- **Cost.** At the limit, libSQL's pulls of changes precede writes. The client's own errors of that pull [remain](../replica-client-defects.md).
