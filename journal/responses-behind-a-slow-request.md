# A slow forwarded request makes owners keep other responses (open)

**Found by** an independent model tester of the engine.

**How it shows.** Forwarded queries ran for 60 s beside 17,000 reads a second on open streams. The owner grew to 3,624 MiB, and refused reads with 429 until those queries ended.

**Cause.** An owner keeps each small response of a stream until its sender's `first_open_id` passes it. That is one value for all databases.

**Options,** of which none was built. A sender could report its open ids, which changes the peers' protocol. An owner could evict responses, but must then remember that their outcome is unknown.

**Test.** `finished_request_is_reported_beside_a_slow_one` is expected to fail. It shows only the cause, and a fix must replace its `is_reported`, since `first_open_id` must not pass an open request.
