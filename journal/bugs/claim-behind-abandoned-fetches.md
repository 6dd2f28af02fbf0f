# A claim waited 27 s behind page fetches whose clients had left

**Found by** an independent model reviewer of the design.

**How it showed.** GETs of packs hung on one node, 250 clients read cold databases and left, and a peer died. Its shard needed no pack, but the takeover took 27 s.

**Cause.** A claim read its manifest in the traffic class of page fetches, whose 160 permits those fetches held.

**Fix.** A claim, a release and the check of a repeated request's sender use the class of recoveries.

**Not covered.** A fetch that nobody awaits still runs until its timeout, so other cold reads of that node can wait for it. [A later fix](takeover-behind-transfers.md) has the other queues.

**Test.** The simulator's `takeover-beside-abandoned-fetches`, which took 29 s. Its first version passed without the fix: the claims had prefetched the blocks in another class, and the reads only joined those fetches.

**Cost.** None that the simulator's takeovers show.
