# A starting node gave up on silent log stores after 30 s

**Found by** independent model testers of the core and of the stores. The manual promises 5 minutes for a store that is silent or overloaded, and an exit with the cause for any other error.

**Cause.** One timeout of 30 s served both cases, because the store's operations repeat their requests and hide the errors. So a read-only log bucket also ended the start with a guess instead of its 403.
A twin: if the identity check of a new connection got a 503, the connection's error counted as a misconfiguration.

**Fix.** A client remembers the last error that suggests a misconfiguration. Every 30 s, each step of a start fails with those errors if they leave no quorum, and otherwise waits for up to 5 minutes.

**Tests.** `starting_node_outlasts_40_s_of_silent_log_stores`, which was an expected failure, and `starting_node_exits_if_its_log_stores_refuse_connections`.

**Cost.** None.
