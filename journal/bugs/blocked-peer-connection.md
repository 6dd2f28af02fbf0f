# Waiting writes blocked all requests between two nodes

**Found by** an independent model tester of stress.

**How it showed.** Six databases each ran a long write, and got 450 writes of 100 KB through a node that was not their owner. `SELECT 1` on a
seventh took 29 s through that node, and 10 ms at the owner.

**Cause.** The owner stopped reading a connection at 256 MiB of unanswered requests, while the sender admits up to 576 MiB. That count also
included bodies that the engine had long decoded, freed, and charged to their database.

**Fix.** The limit of a connection is 1 GiB, and the client port asserts at compile time that it admits less. The owner instead counts
the SQL bodies that it really holds, by database and for all senders together, up to 256 MiB, and less under memory pressure. A body that does not fit is answered with the
unchanged route. Senders of 0.3.0 also take that as "not executed", and repeat the request after their backoff.

**Twin.** The old limit applied to each connection, so 39 peers could each fill it. [fleet.md](../fleet.md) suspects that behind a node that
reached 3.6 GB. That case was not reproduced.

**Tests.** `unanswered_requests_of_a_full_client_port_do_not_block_the_connection`, `databases_at_their_limits_leave_memory_to_others`,
`memory_pressure_keeps_bodies_at_their_senders`.

**Cost.** A forwarded body over 4 KiB takes a mutex twice. A body that waits at its sender is sent again up to four times a second.
