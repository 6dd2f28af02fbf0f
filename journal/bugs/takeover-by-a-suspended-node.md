# A suspended node took over from its only peer late

Found by an independent model tester of clients' histories. One of two nodes had given away its shards because [its checkpoints hung](hanging-checkpoints.md), and the other froze. Reads answered after up to 6.2 s.

**Cause.** A suspended node claims nothing, and checked only every 3 s whether a peer still takes shards.

**Fix.** It checks at each change of its view.

**Twin.** The same delay followed a drain or a suspension of the last accepting peer, and the fix covers both.

**Test and cost.** The scenario `takeover-by-suspended-node`, of which 5 of 6 seeds failed without the fix. The check needs no request.
The tester's script now measures 3.8-3.9 s.
