# One retention, one archive and one horizon

## Problem

Each node took the retention and the archive from its own options, and three expiries each subtracted that retention from the node's own clock: that of the steps, of the retired log, and of the archive.
So [one node's option or clock](bugs/one-node-deletes-history.md) deleted the history of all, and nothing told a recovery or `verify` what had been deleted on purpose.

## Where the settings are

| Option | Verdict |
|---|---|
| Nodes announce their options, and the longest retention of the live ones counts | After a full stop, the first node decides alone. Not built |
| Fields of the `cluster` object | A recovery copies that, and the new cluster would name the old archive. Not built |
| **An object of their own** | Chosen. A recovery takes only the retention from its copy |

A node with a shorter retention or another archive refuses to start. It could have followed the cluster with a warning, but its operator would then believe that data is deleted, or copied, when it is not.
Each kind of change has its own option, because a forgotten `--archive` beside one common option would drop the archive.

A cluster of an earlier release has no stored retention, and the first node's default could be a thirtieth of the real one. It counts as 90 days, the longest that it can have had, until a node is given one.

## The horizon

The horizon is in the same object as the retention, so one compare-and-swap orders a raised retention against every deletion. A node that has not seen the change can only use an earlier horizon.
Any node advances it, by at least 1/256 of the retention. The archive gets its copy before its expiry deletes anything.

| Time for the horizon | Verdict |
|---|---|
| The node's clock | The first design relied on S3 to refuse a wrong one. But a time that was read before a retried request outlasts the correction |
| The store's `Date` | A wrong store could then delete the history. It only bounds the node's clock |
| **The earliest of both, and at most twice the monotonic clock's rate** | Chosen. The third bound covers a store on the same machine, and one without `Date`. A jump of a day is believed after a day |

A node that starts with a wrong clock, beside a store with the same error, is not covered: nothing in the system knows better.

The grace period was one snapshot period, and is now 60 s. A longer one would break the promise that log records are gone four minutes after the retention. A lease would protect a recovery of any length,
but a recovery must work with read access alone. So one that misses an object rereads the horizon, and names it as the cause.

## Following a change

Nodes read the object every 2 s. Starting a new incarnation for a change would have needed no switch in the log, but all nodes would drain at once.

When a history begins, a node that has not seen it yet can still delete records that another node's step names. Its start time is therefore 6 s ahead, and the node that stores it waits as long.
A step that ends later has a base which was the stored manifest at that time, so all its records still existed when every log began to keep them. No node's behaviour depends on comparing its clock with that time:
a clock that was behind would otherwise have turned the history off.

## Cost

One GET every 2 s for each node, and one PUT every 5.6 minutes for the cluster, or every 10 s with an archive but no history. Each GET parses the `Date` header.
