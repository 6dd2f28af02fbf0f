# The second of two equal batches of a Turso push was refused

- **Found by** an independent model tester of the fixes of replicas, before a release.
- **How it showed.** Under `pushOperationsThreshold`, equal rows without a key got "an earlier request has pushed these changes".
- **Cause.** Any push that began with the changes of the preceding one counted as its retry.
- **Fix.** An equally long batch whose last id leaves room for all its changes is the next batch ([design](../turso-push.md)).
- **Test.** `push_may_have_equal_batches`.
- **Cost.** None measured.
