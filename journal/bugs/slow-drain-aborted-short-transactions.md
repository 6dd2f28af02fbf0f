# A drain of over 1.5 s aborted transactions without waiting

**Found by** an independent model tester in a trial as a platform team.

**How it showed.** A rolling restart on MinIO failed transactions of 100 ms with `STREAM_EXPIRED`.

**Cause.** A shard's 1.5 s began before it waited for one of 32 permits to stop. Later shards got their permit after that deadline, and aborted at once.

**Fix.** That time begins with the shard's first permit, and the attempt that may abort always lasts 200 ms. [A first fix](gaps-in-the-new-guards.md) counted no later wait for a permit either, and was too slow.

**Test.** The simulator's `slow-drain-beside-transactions`.

**Cost.** A drain beside open transactions takes longer, by up to 200 ms for each 32 shards.
