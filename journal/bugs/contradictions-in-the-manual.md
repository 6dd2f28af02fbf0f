# Contradictions in the manual

An independent model review listed 29 pairs of statements that disagreed. The stronger promise stands, unless the text only misdescribed behaviour that is right.

| Subject | Settled by |
|---|---|
| Commit latency; takeover time | The targets stand. The misses are in the README's known issues |
| CORS | The SQL routes send the headers, and the others do not |
| Definite failure | An error describes its own attempt. `owner-fetch.mts` now reports an unknown outcome if an earlier attempt may have run |
| Causes of `OUTCOME_UNKNOWN` | One list, in the guarantees. A commit's ordinary response is not a large one |
| Success inside a transaction | Only the `COMMIT` makes it durable, as the promises said |
| Idle connections | Connection pragmas [now survive](connection-pragmas.md). Temporary objects and stored SQL do not, and their loss is an error |
| Refusal on a WebSocket | The stream cannot be used again, which the page on clients now says |
| Failure without a majority | A majority confirms, or else the heartbeat |
| WAL files | The node cannot see the `-wal` file, so `checkpointed` is the caller's statement |
| Which keyed response is stored | The first with status 200, on every SQL route, for at least 5 minutes. Its space is freed after about 7 |
| Revocation | The promise stands, and the code was changed for `repair` and for issuers' clocks |
| Literals in `top`; read-lease delay; snapshot period; batch interval; drain limits; the shell's exit code; start order; a store that is unreachable at start; stored SQL; closing a stream; format changes | The help, the OpenAPI file or a comment was imprecise, and now states what the code does |
| Size limit | An import refused a size with a unit, and now accepts it: `import_accepts_a_size_limit_with_or_without_a_unit` failed before. The OpenAPI file has the range |
| Ignored migration content; shards after a restart; slow nodes | The changelog overstated, and now agrees with the reference and the measurements |
| Link size | One rule, in the page on takeover |
| Health check timeout | `haproxy.cfg` was changed |
