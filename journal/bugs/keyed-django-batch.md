# A keyed batch in Django's form got 422 across an upgrade

**Found by** an independent model tester of histories.

**How it showed.** The batch committed through a node of 0.3.0. Its repetition through a newer node got `IDEMPOTENCY_KEY_REUSED`.

**Cause.** A receipt has the hash of the body that reaches the owner, to which the newer node [added conditions](../stock-client-errors.md).

**Fix.** A body with a key is not adapted to its client, since no stock client sends one. That includes [Go's scripts](hidden-rollback-in-scripts.md).

**Test.** `keyed_batch_is_not_adapted_to_its_client`, which failed before.

**Cost.** Behind a proxy that adds keys, these clients' batches behave as in 0.3.0.
