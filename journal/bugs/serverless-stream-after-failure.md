# The serverless clients silently continued on a new stream

**Found by** an independent model tester of the clients. 0.4.0 has all four.

| How it showed | Cause | Fix | Test, which failed before |
|---|---|---|---|
| After a refused `COMMIT`, the next statement autocommitted, and Python's second `commit()` succeeded without the writes | A `COMMIT` kept its HTTP status, after which these clients drop their baton | It gets status 200 and the baton of an aborted transaction | "a statement after a refused COMMIT does not autocommit"; `test_refused_commit_does_not_succeed_later` |
| After a 429, Python's `turso-serverless` lost `foreign_keys = OFF` | [Its bodies were not recognized](serverless-session-after-refusal.md), since they have spaces | The comparison skips those | `test_refusal_keeps_pragmas` |
| After `OUTCOME_UNKNOWN`, a stream with a temporary table lost that and its pragmas | The client's hidden `get_autocommit` got `BATON_REUSED`, which it ignores | That request succeeds for every lost stream outside a transaction, so the next statement reports the error | "a temporary table is not silently lost after an unknown outcome" |
| A refused body of over 64 KiB lost the pragmas | Its prefix ended inside a float, which the parser reports as invalid, not as incomplete | That end is ignored | `every_prefix_of_a_body_is_truncated` |

**Twins.** A refused `ROLLBACK` still lets the client leave its transaction, which cannot commit.

**Cost.** After a refused `COMMIT`, these clients need a `ROLLBACK`, as the manual already said. `transaction()` sends it.
