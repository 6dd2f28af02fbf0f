# Large requests waited for each other's buffers

**Found by** an independent model tester of the clients. 0.3.0 has all but the case of Go.

**How it showed.** Of ten concurrent requests of 10 MB to `/v1/execute`, none finished for 10 s, and five then got 429. So did Go's scripts on an open stream, and one request to each of 28 databases.

**Cause.** The node translates these bodies. Each kept its buffer while it waited for a second one from the same budget.

**Fix.** The translation replaces the body, and takes over its reservation.

**Test.** `translated_request_needs_no_second_buffer` failed before.

**Cost.** The copy is not counted while it is being made. Each request has one more small allocation, which was not measured.

## Two further cycles

They ended after 5 to 10 s, and lost no commit.

| How it showed | Cause | Test that failed before |
|---|---|---|
| 100 chunked bodies of 1.2 MB waited for 10 s, and most got 429 | Each held 1 MiB while it waited to grow to 32 MiB | `concurrent_bodies_of_unknown_length_are_all_read` |
| A transaction's large request got `TRANSACTION_TIMEOUT` | Large writes that waited for its write lock held the buffers | `holder_of_the_write_lock_gets_a_buffer_before_the_waiting_writers` |

A higher limit for either would take the part of the budget that is left to small requests, which are refused at once. Instead, one growing body and one request of a
transaction of each database may take a buffer from a separate pool of 128 MiB. A request that has to wait first reads its first chunk, which has the baton.

The receiving node cannot tell which transaction holds the lock. So a large request of another open transaction, which waits for that lock too, can take the exemption.
By the code, a WebSocket request also keeps its buffer while it waits for one for over 1 MiB of stored SQL.
