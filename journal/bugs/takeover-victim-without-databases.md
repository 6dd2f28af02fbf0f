# The takeover benchmark failed if its victim owned no active database

**Found by** hosted CI.

**How it showed.** `takeover_scenario_measures_a_kill_and_verifies_through_empty_caches` failed once. The output lacked the message, but its logs show a run that ended after `--duration`, before any kill.

**Cause.** The first victim was always node 0, and the scenario ends if that node has no database to probe. Placement is random, and about 12 of 32 shards have an active database,
so that happens in about 1 of 500 runs. The only other exit at that point is a failed listing of the databases. 301 repetitions passed, so the cause is inferred from the log and the code.

**Fix.** The rotation skips nodes without an active database. The test's workload and assertions are unchanged.

**Test.** `first_victim_has_an_active_database`. An independent model tester judged the load test as strict as before. With `--active 1`, 5 of 10 runs of the old generator failed with that error, and none of 32 of the new one.
