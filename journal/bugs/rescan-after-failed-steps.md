# A batch with many failed steps took quadratic time

**Found by** an independent model tester of the streams. The fix for [Go's failed scripts](go-transactions-without-begin.md) caused it, and no release has it.

**How it showed.** A hand-written batch of 60,000 failing steps held the write lock for over 40 s, with a statement timeout of 2 s.

**Cause.** Each failed step searched the later ones for the end of its transaction.

**Fix.** The batch searches once for the last such step, at its first failure.

**Test.** `batch_with_many_failed_steps_takes_linear_time`. Its batch had not ended after 2 minutes before.

**Cost.** None is known.
