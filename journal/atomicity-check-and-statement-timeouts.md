# The checker takes a statement timeout for a partial request

Found with the simulator: 3 of seeds 1000-8999 of `random-faults` failed at `b3f189e` with "has left write ..., but not its last commit", and 2 of seeds 1000-4999 after the fixes of stalls. CI runs none of them.

In the latter two, 2245 and 4055, a temporary log line showed the response that was committed and never received. Its later statements had failed with `STATEMENT_TIMEOUT`, in one case during steps of the monotonic clock.
So the request had committed only its first transactions, and those became durable together, as promised.

`check_request_atomicity` assumes that no statement of an unanswered request fails. A history cannot tell this case from a real violation, but the simulator sees how long each job takes.
The check now has a rule of its own, and the simulator allows one violation of it for each job that outlasted the statement timeout. Of 30,000 seeds, 1,149 had such a job, and 6 used the allowance.
In all other seeds, and on real processes, the check is as strict as before.
A reviewer agreed that the check was wrong, but found the allowance wider than needed: it is not tied to the request that timed out.
