# A pasted transaction committed in part

**Found by** an independent model tester of the operator's tools. A transfer was pasted while a query ran. The debit failed, and the credit committed.

**Cause.** The shell refused a `COMMIT` only in the same entry as the failure. It turns bracketed paste off while a statement runs, so each line was an entry.
And a missing semicolon joined `BEGIN` to the previous statement, after which the rest autocommitted. `SELECT * FROM t BEGIN` is even valid, with an alias.

| Option | Verdict |
|---|---|
| Tell a paste by waiting input, or by the time between lines | The editor hides its buffer, and a paste over a slow link has any pauses. Not built |
| Discard the input after an error | The rest of a slow paste then runs without its start. Not built |
| Clear the failure at the first refusal | A pasted `RELEASE` would clear it for the `COMMIT`. Not built |
| **Keep the failure until the transaction ends, and accept only an immediate repetition** | Chosen. It depends on neither the terminal nor timing |

A failed statement with `BEGIN`, `SAVEPOINT` or `TRANSACTION` outside a trigger's body now counts as a failed `BEGIN`. One that ends with a line `BEGIN;` does not run.
Two equal `COMMIT` lines in a paste without brackets are still the repetition, and a misspelled `BEGN;` is no `BEGIN`.

**Tests.** `transaction_that_is_pasted_without_brackets_does_not_commit_in_part` and `transaction_whose_begin_is_part_of_another_statement_does_not_autocommit`, which both failed before.

**Cost.** After a typing error in a transaction, the user enters `COMMIT` twice.
