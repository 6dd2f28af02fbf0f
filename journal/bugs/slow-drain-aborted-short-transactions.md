# A drain of over 1.5 s aborted transactions without waiting

**Found by** an independent model tester in a trial as a platform team.

**How it showed.** A rolling restart on MinIO failed transactions of 100 ms with `STREAM_EXPIRED`.

**Cause.** A shard's 1.5 s began before it waited for one of 32 permits to stop. Later shards got their permit after that deadline, and aborted at once.

**Fix.** Only the suspensions and the pauses between them use up that time, and no wait for a permit, a snapshot or the receiver.

**Test.** The simulator's `slow-drain-beside-transactions`.

**Cost.** A drain beside open transactions takes longer, up to its limit of 15 s.
