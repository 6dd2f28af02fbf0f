# A tenant's dump computed on after a cancellation, a revocation and a deletion

**Found by** an independent model tester of the guards between tenants.

**How it showed.** A table got a slow virtual column, and two dumps of it held both of a node's slots for tokens. 72 s after the database's deletion both still computed, and another tenant's dump got 429.

**Cause.** A dump evaluates the tenant's expressions on a copy of the file, at the node that has the client. After the download it sent the owner no request that could be refused.

**Fix.** Each export with a token asks the owner every second whether it may continue. That also ends an export of a file to a slow client. For `cancel`, the owner keeps the time of the last one, and the export sends its
age, so no clocks are compared and no state ties the export to one owner. A database's exports take one slot of a node, running or waiting.

We did not apply the statement timeout between chunks. A dump scans a table once for each generated column before its first row, so right dumps would fail. The limit stays an hour.

**Not covered.** `top` and `cpu_time_ms` do not show this work.

**Tests.** `dump_ends_with_a_cancellation_a_revocation_a_block_and_a_deletion` and `dumps_of_one_database_leave_a_slot_to_others`. `export_is_refused_if_its_token_expires_in_the_queue` now fills the queue with one download instead of two.

**Cost.** One request a second for each such export. A second export of one database waits for the first.
