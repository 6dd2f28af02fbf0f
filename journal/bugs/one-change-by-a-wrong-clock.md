# One change by a wrong clock costs other states (open)

An independent model tester found all three, with a node whose wall clock was wrong for a single request. Release 0.5.0 has them too.

**A commit by a fast clock makes a recovery to a time lose its shard.** `last_commit_at_ms` is a running maximum, so `is_usable` rejects each later base until the true time has passed it, and the search ends after 32 bases (21 minutes by default).
A fix must decide for each database whether a base is too late. The expected failure is `recovery_has_the_other_databases_after_a_commit_by_a_fast_clock`.

**It also ends the later restores of its database,** for as long as the clock's error. By the same maximum, each replay starts at the step of that commit. Once the log of that step has expired, the error is `STORAGE_ERROR`.
The expected failure is `database_has_recent_states_after_its_commit_by_a_fast_clock_has_expired`.

**A deletion by a slow clock expires early,** and at once if the error exceeds the retention and the database was idle for that long. The event has the node's time, which is compared with the horizon.
The expected failure is `deletion_by_a_slow_clock_stays_in_the_history`.

No fix was built. Stamping a deletion with the later of the node's and the store's time is small, but by reading, a store whose clock is ahead would then cause the first bug with each deletion, since `is_usable` compares those times too.
Bounding all times by the store's has the same weakness. A deletion needs one time for its order and another for its expiry, which changes a stored format.
