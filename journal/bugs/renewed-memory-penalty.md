# Retries of a large statement never succeeded

**Found** in the list of known bugs, which a model compiled from the caveats of `docs/limits.md`.

**How it showed.** After one oversized statement, an `UPDATE` of 105 MB failed on an idle node for as long as it was retried every 5 s. Of 12
databases that each updated 80 MB and retried every second, none succeeded in 40 s.

**Cause.** Every failed reservation throttled its database for 10 to 20 s, also one that failed only because of that throttling. And databases
that grow together fill the pool before any has enough, whatever its size.

**Fix.** The throttling's own error no longer renews it. A database that is throttled because it found the pool full may grow only while it
holds more than all others together, or they hold under 32 MiB. So the largest finishes, and the others fail early.

**Tests.** `retries_do_not_renew_the_throttling`, `databases_that_retry_together_succeed_in_turn`.

**Cost.** For 10 to 20 s after it found the pool full, a database may get no burst memory beside 32 MiB of others, where it was 192 MiB.

## Two transactions held the whole burst pool

Two transactions of 192 MiB made every other request over 2 MiB fail, for up to `--transaction-timeout`. Taking a part of the pool from them would lower documented limits.
So the pool has a further reserve of 128 MiB, of which a database must leave as much free as it holds. A large transaction cannot use it, and no database can take over half of the rest.
Several databases of decreasing sizes can still leave little. `two_large_transactions_leave_burst_memory_to_others` was the expected failure.

The penalty for a full pool also lasted as long as any other violation recurred, such as a timeout. It now expires by itself:
`other_violations_do_not_renew_the_penalty_for_a_full_pool`.
