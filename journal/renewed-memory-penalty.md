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

**Open.** Two transactions of 192 MiB still hold the whole burst pool until they end, for at most `--transaction-timeout`.
Reserving a part for small users would take it from the 192 MiB that are promised beside throttled databases, and four transactions would
fill that too. It needs the revocation of idle transactions. `two_large_transactions_leave_burst_memory_to_others` is expected to fail.
