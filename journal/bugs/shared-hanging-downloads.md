# A node gave away its shards in a fault that all nodes had

Found by an independent model tester of the unreleased [fix for hanging downloads](hanging-downloads.md). On all nodes, 60% of the GETs of packs hung. A node took that for its own fault.

**Cause.** The probe read 64 KiB, which counts as a bulk transfer, so the delay between its hedges doubled up to 8 s. Its few attempts could all hang while a peer's first one succeeded.

**Fix.** Once that GET has run for 3 s, the probe also reads 32 KiB, which is hedged at least every 500 ms.
A first version made only the small GET, whose hedges add load to a full link. Seed 0 of `faults-on-limited-links` missed its limit for recovery with it, and passes now.
That shows no cause: it also failed at `93908e4`, so [late recovery on nearly full links](hedges-on-a-full-link.md) affects three nodes too, and depends on small changes of timing.

**Twins.** The probe's upload is a bulk transfer too, as in 0.4.0, and is unchanged. If nearly all GETs hang, a node can still blame itself. Both cost only moves of shards.

**Test and cost.** The scenario `shared-hanging-downloads`, of which 24 of 25 seeds failed without the fix. A probe whose GET hangs repeats it twice a second.
The tester's script had 4 and 5 evacuations in 70 s, and now has none.

## All attempts of the small GET hung

Found by that scenario, whose seed 0 failed after unrelated changes of timing. So did 13 of 1,000 seeds, and 5 of 1,000 before those changes.
The small GET made about 13 attempts before the node's decision, most in its first second, and all could hang. A second small GET now starts 1.5 s after the first, unless a read has succeeded. None of the 1,000 seeds fails.
