# The routing suite raced its own kill

**Found by** repeating the client suites: "a dead route falls back" failed in 1 of 19 runs with "other side closed".

**Cause.** The test was wrong. A killed node's sockets stay open for up to 60 ms. HAProxy sent the next write to one, and rightly did not repeat it when that closed.

**Fix.** The test first waits until a request to that node has failed. With the sockets held open for 150 ms, it failed 4 of 4 runs before, and none afterwards. Its assertions are unchanged, and an independent model tester judged it as strict.

**Twins.** The other suites that kill the owner send their requests to a surviving node.
