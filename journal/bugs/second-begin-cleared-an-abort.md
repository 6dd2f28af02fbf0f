# A second `BEGIN` cleared an abort that the client had not seen

**Found by** an independent model tester of the clients. 0.5.0 has it.

**How it showed.** A serverless `transaction()` was aborted between a transfer's two updates, by a restart or by the limit of 5 s. Another handler's `transaction()` on the same connection sent `BEGIN`,
which succeeded. The transfer's second half joined it and committed, without an error: balances of 500 and 600.

**Cause.** `BEGIN` ended an aborted transaction whenever the URL had the transaction flag. That rule is for a client that has dropped its baton, and may never send `ROLLBACK`.

**Fix.** It applies only to a request without a baton, and to the batons that descend from one, which carry `AbortMark::LostBaton`.

| Option | Verdict |
|---|---|
| Accept `BEGIN` once the abort has been reported | Rejected. The second handler's failed `BEGIN` would be that report, and its retry would clear the abort |
| Accept it only without a baton | Rejected. After a network error and one failed query, `transaction()` would never work again |

**Test.** `begin_ends_an_aborted_transaction_only_if_its_client_has_dropped_the_baton`.

**Cost.** A serverless client that has kept its baton must send `ROLLBACK`, as the manual says and `transaction()` does.

**Remaining.** If two handlers share a connection and the second gets a network error, the client itself forgets the first's transaction. Its next `BEGIN` equals the first handler's retry.
