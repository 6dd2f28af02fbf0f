# A drain aborted transactions after a wait of 50 ms

Found with the simulator: 2-3 of 200 seeds of `moves-between-transactions` failed, and a change of timing made one of them a seed that CI runs.

## Cause and fix

A move suspends new requests for a short time, and backs off if transactions are still open. Its last attempt waits until the deadline and then aborts them. But a back-off could end just before
the deadline, so that the last attempt had less time than the earlier ones. An attempt is now the last unless at least 200 ms would remain for another.

## Twins, test and cost

Shedding has one attempt, and a move for balance aborts nothing. The test is that scenario, whose seed 4 failed. A shard with a long transaction may be suspended for up to 200 ms longer during a drain.
