# An outage of the main bucket stopped commits at a quarter of the write budget

**Found by** an independent model tester of the core.

**How it showed.** With three log buckets and a hanging main bucket, 5 MB/s of commits stopped after 23-28 s, with 199-219 of 768 MiB in use.

**Cause.** Records that are in no segment have their own limit, a sixth of the budget, which bounds a seal and their memory. Segments go to the main bucket.

**Fix.** Once no write of any kind has succeeded there for 3 s, all unsegmented records are exempt from that limit. No takeover can begin then, and no snapshot frees a record, so the budget bounds them.
They stay exempt until they are in segments. Later records have the usual sixth.

| Option | Verdict |
|---|---|
| Remove the limit | If only segments are late, snapshots free the records' charges, and nothing bounds their memory or a seal |
| Lift it only during the outage | The end of the outage would stop all writes until 300 MB were uploaded: a reaction to a recovery |
| Lift it while a segment or a heartbeat is overdue | Both are on a full link, where the limit is needed. There, a probe of 4 KiB still succeeds |

**Tests.** The scenario `commits-during-main-outage`, which was an expected failure. `commits-after-main-outage` has outages of all requests and of writes only, checks that the limit returns for later records, and then kills the node.

**Cost.** A node that dies during or just after a long outage can leave most of its budget in slots, and its sealer holds those in memory, outside every pool.
On real processes, a kill after 35 s of an outage, with 502 MiB of backlog, first stopped that node's databases for 17.5 s. Without a kill, no commit took over 0.3 s.

The seal took 14.3 s of that. It waited ten round trips for the listing of the slots, and then dropped it, and found them 64 at a time. It now uses a late listing too.
The same kill then took 5.2 s, with a seal of 3.8 s, in one run of a debug build on a saturated machine. `takeover-after-main-outage` has a minute of small commits, and went from 5.5 to 2.9 s.
A limited link needs longer, by the bound in `docs/takeover.md`.

If the main bucket refuses only segments, and to all nodes, writes still wait at a sixth.
