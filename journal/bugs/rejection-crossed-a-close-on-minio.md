# A rejected conditional write could repeat for a minute on MinIO

**Found by** an independent model tester who ran a platform on MinIO, where most starts logged eight broken connections in a row. In the fault tests, one start then took 57 s.

**Cause.** A trace of the system calls shows that MinIO closes the connection just after each 412, without `Connection: close`. The GET that settles the rejection took that connection, as the newest, and crossed the close.
Its failure repeated the whole attempt, from the PUT on, until the close happened to arrive first. A lost race for a claim or a seal could wait in the same way.

**Fix.** The connection of a rejected PUT returns to the pool after 250 ms, if it is still open. Closing it would cost a handshake for each lost renewal of the generation, on every store.

**Test.** `rejection_is_settled_although_the_store_closes_its_connection`.

**Cost.** One more idle connection.

The same tester saw peers log `a member has failed` after a drain, when their pings were refused before they had heard of its seal. A draining member without shards is now logged as stopped.
