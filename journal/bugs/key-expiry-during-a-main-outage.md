# An idempotency key expired while the main bucket was down

**Found by** an independent model tester of the core.

**How it showed.** With three log stores, the main bucket was down for 380 s. Each repetition of a keyed insert got `OUTCOME_UNKNOWN`. The one 45 s after the outage inserted a second row, in 12 of 12 databases.

**Cause.** The clock by which receipts age stopped only while the log was unreachable. But a receipt's file is in the main bucket.

**Fix.** Each tick also waits for a read of the main bucket.

**Test.** The simulator's `key-during-main-outage`.

**Cost.** One GET for each node in 5 s.
