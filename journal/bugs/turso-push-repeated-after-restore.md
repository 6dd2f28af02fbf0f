# A Turso replica repeated the push that a restore had undone

- **Found by** an independent model tester of the clients.
- **How it showed.** After a restore of 100 deleted rows, the replica's next push deleted them again, without a new write.
- **Cause.** The restore set back `turso_sync_last_change_id`, from which the client learns what it has pushed.
- **Fix.** The restore's commit keeps that table's rows ([design](../turso-push.md#restores)).
- **Test.** `restore_keeps_the_progress_of_turso_replicas` in `crates/flotilla/tests/client_port/replicas.rs`, and `tests/clients/javascript/replica-writes.test.ts`.
- **Cost.** Each restore reads the database's schema under the write lock.
