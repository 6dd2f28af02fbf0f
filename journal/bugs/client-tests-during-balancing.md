# The client tests began while shards still moved

**Found by** a model that read the tests for dependence on chance.

**Cause.** The suites that count forwarded requests, or kill or freeze an owner, need their databases to stay on the last node. The fixture waited only until each node had a shard.
In about half of the starts, balancing was not over by then. On a busy machine, the first database then left the last node in 2 of 50 starts.

**Fix.** `run_suites.py` starts a suite once every node reports shard counts that differ by at most one.

**Test.** With the wait, no shard count changed and no database moved in 50 starts.
