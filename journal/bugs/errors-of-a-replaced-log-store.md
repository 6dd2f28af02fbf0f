# Store errors continued after a lost log store was replaced

**Found by** an independent model tester who ran a platform by the manual. Minutes after the replacement, 7-15% of one node's store requests failed, and `FlotillaStoreErrors` fired.

**Cause.** Only current buckets have a monitor, so a retired one counted as up. The collection of each old log, and the copy of its blobs, repeated a listing there twice a second for 30 or 60 s.

**Fix.** Background work first reads the identity of a retired bucket, once, and skips it for 20 s after a failure. A monitor for retired buckets would itself fail once a second, for as long as the process runs.
Takeovers and reads still ask such a bucket, since it may be part of their quorum.

**Test.** `store_errors_end_after_a_lost_log_store_is_replaced`, which was an expected failure.

**Cost.** One GET before each collection in a retired bucket.
