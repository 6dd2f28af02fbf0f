# A fenced node whose store hung answered nothing

**Found by** an independent model tester of the clients. Requests and `/health` waited for over 60 s, and `/metrics` could not show the fence.

**Cause.** Only an incarnation accepts connections, and the next one begins with a write to the store.

**Fix.** Connections still wait 2 s for the next incarnation, which normally takes two round trips. Then a server without one answers `/health` with 503, serves `/metrics`, and refuses all else as `UNAVAILABLE`.
The first start is unchanged, since scripts connect to a starting node and expect to wait.

The first version refused SQL requests in the router's fallback. An independent model tester showed that this skipped the rules for refusals: a resent write that had committed got "no effect",
a transaction was not aborted, and the response had two lengths. They now pass their usual handler.

A related find: a node that reached neither the store nor its peers failed `/health`, but had `flotilla_ready 1`. The gauge now agrees with the check.

**Test.** `fenced_node_whose_store_hangs_fails_its_health_check`, which was an expected failure. It now also checks the refusal and the return.

**Cost.** A request that reaches such a node fails at once, where it would have succeeded if the store had returned in time.
