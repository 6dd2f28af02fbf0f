# The S3 client

## Problem

With three log buckets, the log threads took 27% of a node's processor time at the standard load, and 62% of that was in user mode. No function stood out. For each request,
`object_store` parsed the URL, formatted the date four times and derived the signing key. `reqwest` parsed the URL again and cloned its connector. Its pool then handed the
request to the connection's own task, through a channel.

S3 also closes a connection after 100 requests. The pool noticed that only when a request found no connection, and a new one to a log bucket first waits a round trip for the identity.

## Options

| Option | Result |
|---|---|
| Keep `object_store`, and replace only `reqwest` | Not built. It keeps the URL parsing, the dates and the key derivation |
| A second, direct path for the log's two requests | Not built. `object_store` hides its S3 Express session, so sessions, signatures and errors would exist twice |
| **All four operations on plain hyper connections** | Chosen. The project already parsed listings and deletions itself, to check what `object_store` trusted. That library remains for the credentials of roles |
| HTTP written by hand on the socket | Not built. hyper and its header maps have 9% of what remains |
| One checksum for the three copies | Not built. The CRC has 4% of a saturated log thread, so it would save under 3%, for a new argument in every backend |

A connection has no task: the request that holds it polls it, and an idle one is polled once before its next use, which shows a close without a system call. One that the store closes is replaced at once.

## Measurements

`perf record -e cpu-clock` of one of three nodes in three zones, for 8 s at 1,500 commits a second, on a busy machine. One run each.

| Build | Log threads, per commit | In user mode |
|---|---|---|
| Before | 230 µs | 143 µs |
| This client | 145 µs | 75 µs |
| And one log thread instead of two, on 32 cores | 123 µs | 68 µs |

The kernel has the rest, and half of it is the cost of waking an idle virtual processor: once for a batch's first record, once for its timer, and once for each response.

`cargo run --release -p flotilla-log --example measure_log` drives the log alone. At 50,000 records of 1-8 KB a second, its one thread took 0.49 cores with one bucket, so it was not split.

## Risks

Nothing here has run against AWS. A property test compares signatures with those of `object_store`, and MinIO checks them in the fault tests. The service name for S3 Express is `s3express`, as in the endpoint rules of
AWS's SDKs, where `object_store` signs with `s3`. Redirects are not followed, since every endpoint is regional. A proxy now gets `CONNECT` for a plain HTTP store too.
