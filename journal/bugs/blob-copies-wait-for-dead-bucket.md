# The copies of a history's blobs waited for the dead bucket

Found by the simulator: 3 of 40 seeds of `history-after-bucket-replacements` had lost a blob after the second replacement, two minutes after the first.

**Cause.** Only current log buckets have a monitor, so a dead retired one counted as up. Each log's copy waited 60 s for its listing, and the logs were copied one after another.

**Fix.** The current buckets are asked first, and a retired one only if they form no quorum. Four logs are copied at once.

**Test and cost.** Seed 3 of that scenario. None.
