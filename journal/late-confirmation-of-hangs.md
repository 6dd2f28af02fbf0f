# A node whose requests of one kind hung was replaced only after 6-8 s

Found by an independent model reviewer, who compared the manual with the limit of 5 s for a takeover.

## Cause and partial fix

A node reports a hang after 3 s. Its watcher then probed the store and waited another 3 s, since the probe might have ended an outage of all nodes. A watcher's own requests
can show earlier that there is none. The wait now starts at its first success of the same kind during the member's stall, unless one of its own has stalled since.
Every node reads once a second, so that covers GETs, and it covers the log if the watcher has commits.

## Still open

Blob uploads, calls to peers, and the log beside idle watchers still take 6-8 s, and any hang takes 30 s while the store throttles. A design in which the member reports a stall after 0.6 s
was not built: watchers of release 0.3.0 would take two short stalls for one hang, and a shared stall of `log/` alone would fence a busy node sooner, since no probe [covered that prefix](shared-stall-of-one-prefix.md) then.
Nor was the watcher's wait shortened for blobs. After a shared stall of blobs alone, a member may take 8 s to repeat its upload, so a shorter wait would fence more healthy nodes.

## Tests and cost

The scenarios `hanging-log-under-load` and `shared-hang`. `busy_cluster_replaces_an_owner_with_hanging_blobs_within_5_s` is expected to fail. There is no cost.
