# Refusals inside a transaction, and nodes with a wrong secret

## A refused COMMIT or ROLLBACK

0.2.0 answered these with an HTTP error and left the transaction open. The Python client keeps its baton after an HTTP
error, so its next `commit()` committed the rows that the program had tried to roll back. Only the last option was built:

| Option | Drawback |
|---|---|
| Exempt `ROLLBACK` from blocks | Covers one refusal. A missing token or a full buffer never reaches the owner |
| Status 200 with a null baton | The client still believes that it is in a transaction, sends no `BEGIN`, and autocommits |
| Status 200 with an aborting baton, as for other statements | The write lock stays until the next request, and a refused `COMMIT` loses its documented status |
| Ask the owner to roll back, and use the aborting baton only if it does not confirm within 1 s | A request without a token can cause one small peer message |

The baton authorizes the rollback, and only while it is the stream's current one, so a refused repetition of an earlier request
ends nothing. The test that a refused `COMMIT` can be repeated asserted the defect, and was replaced.

A cancellation fails the rest of its request, since `INSERT INTO archive ...; DELETE FROM live` otherwise loses all rows. It
aborts the transaction even if it hits a query, because a later `COMMIT` would lack the skipped statements.

## The token secret

Asking peers for their fingerprints fails when no peer runs, so the `cluster` object records them. Recording only the last
node's signing key would let a node with the settings of step 1 undo a finished rotation, hence the list of retired keys.
A key that has never signed is not recorded, so a node may restart with its old settings during step 1.
