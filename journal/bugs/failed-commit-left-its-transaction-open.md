# After a failed `COMMIT`, Knex's later writes never committed

- **Found by** a model audit of the manual.
- **How it showed.** A `COMMIT` failed on a deferred key. Knex sent no `ROLLBACK`, and the later writes of that pooled connection succeeded inside the transaction.
- **Cause.** The transaction stayed open, as in SQLite. The manual called that uncorrectable, although the check of a dropped parent already aborted for this reason.
- **Fix.** Every `COMMIT` or `RELEASE` that fails on a constraint aborts its transaction. Later statements fail until `ROLLBACK` or `BEGIN`. Autocommit mode would instead commit the repair of a program that expects SQLite's behaviour, without the rest.
- **Test.** `failed_commit_aborts_its_transaction`, and `a write after a failed COMMIT joins no transaction` with a real client.
- **Cost.** A program can no longer repair a violation after the `COMMIT`. It gets an error, and must run the transaction again.
