# Large requests waited for each other's buffers

**Found by** an independent model tester of the clients. 0.3.0 has all but the case of Go.

**How it showed.** Of ten concurrent requests of 10 MB to `/v1/execute`, none finished for 10 s, and five then got 429. So did Go's scripts on an open stream, and one request to each of 28 databases.

**Cause.** The node translates these bodies. Each kept its buffer while it waited for a second one from the same budget.

**Fix.** The translation replaces the body, and takes over its reservation.

**Test.** `translated_request_needs_no_second_buffer` failed before.

**Cost.** The copy is not counted while it is being made. Each request has one more small allocation, which was not measured.

## Open

No fix was built for these. They end after 5 to 10 s, and lose no commit.

| How it shows | Cause | Expected failure |
|---|---|---|
| 100 chunked bodies of 1.2 MB wait for 10 s, and most get 429 | Each holds 1 MiB while it waits to grow to 32 MiB | `concurrent_bodies_of_unknown_length_are_all_read` |
| A transaction's large request gets `TRANSACTION_TIMEOUT` | Large writes that wait for its write lock hold the buffers | `holder_of_the_write_lock_gets_a_buffer_before_the_waiting_writers` |

A higher limit for either would take the part of the budget that is left to small requests, which are refused at once.
By the code, a WebSocket request also keeps its buffer while it waits for one for over 1 MiB of stored SQL.
