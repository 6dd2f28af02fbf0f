# Moves and takeovers left gaps in the archive

A model's audit found gaps without an outage in 2 of 10 recoveries on real processes. `archive-under-faults` had accepted every reported gap.

A new owner read at most four steps of the history, and only in its first round. Any later round skipped what a snapshot had passed, also after a refill had moved its position back. It copied only those packs of earlier chunks that the shard still used.

An owner now finds its position in the archive, reads the chunks after the last report for their packs, and fills up to 160 s from the history in any round. A refill does the same.
It also takes the end of the chunks from the reports, so a takeover during an outage is no gap for an earlier time. That had been an expected failure.

The tests are `new-owner-after-snapshots` and `gap-without-base`, with three mutations. On real processes, with a kill or a drain every 4 s and snapshots every 2 s, 51 of 51 recoveries were exact and had no gap.
