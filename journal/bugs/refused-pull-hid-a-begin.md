# Under a rate limit, a libSQL replica's acknowledged writes were lost

**Found by** an independent model tester of the clients, with npm's and Python's `libsql`. 0.5.0 has it too.

**How it showed.** `BEGIN` failed with `RATE_LIMITED`. The connection's later writes succeeded, and were gone after its close.

**Cause.** The client pulls after each remote statement. The `BEGIN` had taken the limit's last token, and only its empty pull was refused. So nothing rolled back, and the later writes joined that transaction.
[The earlier fix](libsql-pull-hides-commit.md) covered only pulls of changes.

**Fix.** While the database has an open transaction, the limit refuses no libSQL pull, as it refuses none of that transaction's statements. A wait for the limit would have held the write lock.

**Test.** `pulls_inside_a_transaction_are_not_refused_by_the_rate_limit`.

**Cost.** A pull names no stream, so other replicas' pulls pass too meanwhile. A [network error](../replica-client-defects.md) of that pull still hides the `BEGIN`.
