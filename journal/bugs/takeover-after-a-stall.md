# A node that died just after a stall of the store was replaced late

**Found by** an independent model tester of clients' histories, first in a random one.

**Symptom.** The store answered 3.4 s late and recovered. A node that was killed 0.1 s later was replaced after 5.7-6.0 s, and otherwise after 0.14 s.

**Cause.** Each watcher was checking the impairment that the node had reported in the stall. That check waits for up to 6 s, and excluded all others.

**Fix.** The check ends when the member stops answering. It is part of the fix of [a partition after a stall](partition-after-a-stall.md). The tester's script now measures 0.4 s.

**Test.** The scenario `takeover-after-stall` allows 1 s. Without the fix, 12 of 12 seeds fail, with about 5.9 s.
