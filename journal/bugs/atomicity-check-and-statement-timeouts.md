# The checker takes a statement timeout for a partial request

Found with the simulator: 3 of seeds 1000-8999 of `random-faults` failed at `b3f189e` with "has left write ..., but not its last commit", and 2 of seeds 1000-4999 after the fixes of stalls. CI runs none of them.

In the latter two, 2245 and 4055, a temporary log line showed the response that was committed and never received. Its later statements had failed with `STATEMENT_TIMEOUT`, in one case during steps of the monotonic clock.
So the request had committed only its first transactions, and those became durable together, as promised.

`check_request_atomicity` assumed that no statement of an unanswered request fails. A history cannot tell this case from a real violation.
A first fix allowed one violation for each job that outlasted the statement timeout, which 1,149 of 30,000 seeds had. A reviewer found that too wide, since it was not tied to the request.

The simulator now sees the response of every request that commits, through a hook that exists only with the feature `mutations`. A request may lack its last commit only if one of its own executions had a
`STATEMENT_TIMEOUT`, and exactly the writes that succeeded in that execution are present. On real processes nothing is excused.

The test is `statement_timeout_excuses_only_the_writes_that_its_own_request_omitted`.
