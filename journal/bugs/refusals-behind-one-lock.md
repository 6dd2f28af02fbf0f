# A lock limited refusals to 2,700 a second

**Found by** an independent model tester of overload.

**How it showed.** At 1.2 times a node's capacity, waiting refusals held 9,000 connections although credits were free, so accepted commits took over a second.

**Cause.** Each refusal took the lock of the queue's head before its credits. So each had to be scheduled before the next could start, which takes 0.4 ms on a saturated node.

**Fix.** The semaphore of the credits is already fair. The lock now orders only the wait for a spare thread.

**Test.** `refusal_with_credits_does_not_wait_for_an_older_one_to_run`.

**Cost.** None.
