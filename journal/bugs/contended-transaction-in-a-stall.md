# A stall of the store aborts a contended interactive transaction

**Found by** an independent model tester of the cluster. 0.3.0 and 0.4.0 behave the same.

**How it shows.** A transaction holds the write lock when the store stalls for 8 s, and another writer arrives. Its client never pauses, but its `COMMIT` gets `TRANSACTION_TIMEOUT`. Nothing is lost.

**Cause.** The 5 s for which a transaction may block other writers include the time in which its response waits for the store.

**Not changed.** The manual promises that bound, and that commits may fail while the store is unreachable. A clock that stops during such waits would weaken the bound.
The tester also judged that no promise of the manual is broken.
