# A write that "did not happen and will not" committed later

Found by an independent model tester that checked recorded histories.

**How it showed.** A transaction ran on a successor. Its `COMMIT` entered at the replaced owner, and was refused there with 401. The client kept its
baton, as the manual allows, and repeated the `INSERT` and the `COMMIT` through another node. Both rows were committed.

**Cause.** The node that refuses a request inside a transaction asks the owner to roll it back. The replaced owner did that in its old engine, and
reported success without confirming its ownership.

**Fix.** The abort passes the gate of [replaced-owner-answers.md](replaced-owner-answers.md). Without a confirmation, the client gets the baton that aborts the transaction.

**Test.** `commit_that_a_replaced_owner_refuses_cannot_take_effect_later`, which failed before.
