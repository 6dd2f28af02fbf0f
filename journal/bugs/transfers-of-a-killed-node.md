# A killed entry node blocked a database's pulls for 300 s

**Found by** an independent model tester of the clients.

**How it showed.** A node that did not own the database died during eight downloads of replicas. A new replica at the healthy owner then waited 60 s, and got `TOO_MANY_TRANSFERS`.

**Cause.** The owner freed a transfer only when its sender ended it, or after 300 s without a request.

**Fix.** It also frees the transfers of a sender whose log is sealed. That covers exports and imports too.

**Test.** The simulator's `transfers-of-killed-node`.

**Cost.** None.
