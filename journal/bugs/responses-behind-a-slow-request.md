# A slow forwarded request made owners keep other responses

**Found by** an independent model tester of the engine.

**How it shows.** Forwarded queries ran for 60 s beside 17,000 reads a second on open streams. The owner grew to 3,624 MiB, and refused reads with 429 until those queries ended.

**Cause.** An owner keeps each small response of a stream until its sender's `first_open_id` passes it. That is one value for all databases.

**Fix.** Once a request is 16,384 ids ahead of the first open one, its sender reports its end with `Abandon`, as it does after a large response. Owners then keep at most 64 MiB for a sender.
The peers' protocol is unchanged, so this also protects older owners.

**Test.** `slow_request_hides_a_bounded_number_of_finished_ones` replaces an expected failure that showed the cause. Only the tester's script measures the memory.

**Twins.** The responses of commits wait for the same id, but count against the write budget.

**Cost.** One more message for each forwarded request while an older one is that far behind.
