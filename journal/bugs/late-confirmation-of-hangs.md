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

## An attempt for blobs, not kept

Four changes were built and run in the simulator, alone and together:

- **Early probe.** The member probes once an upload has run for 0.3 s, instead of 1-2 s.
- **Repetition.** It starts another probe each second while the first hangs, whose hedges are up to 8 s apart.
- **Short wait.** The watcher waits 1.1 s instead of 3 s.
- **Hint.** The body of a ping's reply, which older releases ignore, says that the probe is 0.3 s late. The watchers then start their own probes, and their wait with them.

| Changes | Write to an owner whose blobs hang | Seeds with a fence in `shared-blob-hang`, of 300 | The same on a slow link, of 500 |
|---|---|---|---|
| None | 7.2-8.3 s | 124 | 106 |
| Early probe | 6.6 s | 137 | 147 |
| Repetition | 7.5-8.2 s | 0 | 163 |
| Short wait | Not run | 170 | 109 |
| Early probe, repetition and short wait | 4.6-4.8 s | 0 | 209 |
| Early probe, repetition and hint | 3.8-4.2 s | 0 | 215 |

For the last column, the link of one of three nodes fell to between 0.1 and 1.6 MB/s for 30 s, with four large writes every 3 s.
Both combinations meet 5 s, but fence that working node twice as often. It seems that a probe of 64 KiB cannot tell a slow link from a hang any sooner, and that each further probe slows the link.
The short wait would also fence members of 0.4.1 more often in a shared stall, as its own row shows. The log beside idle watchers was not tried.

The first row shows another bug, which is open. If all nodes' blob uploads are lost without a response for some seconds, a watcher's new probe succeeds before the member's next hedge, and the member is fenced.
Repetition alone fixes that, at the cost in the last column. If the stall ends with closed connections, none of 100 seeds has a fence.

## Tests and cost

The scenarios `hanging-log-under-load` and `shared-hang`. `busy_cluster_replaces_an_owner_with_hanging_blobs_within_5_s` and `shared_loss_of_blob_uploads_fences_no_node` are expected to fail. There is no cost.
