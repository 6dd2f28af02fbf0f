# A Turso replica repeated the push that a recovery had undone

- **Found by** an independent model tester of the clients. 0.5.0 has it.
- **How it showed.** A replica pushed a wrong `DELETE`, and `flotilla restore --timestamp` returned the rows. The replica's next push deleted them again, without an error.
- **Cause.** As [after a restore](turso-push-repeated-after-restore.md), `turso_sync_last_change_id` returned to its earlier rows. Only a database's owner carried it over.
- **Fix.** The recovery runs the same SQL on the archive's pages ([design](../turso-push.md#recoveries)).
- **Test.** `earlier_state_keeps_the_progress_of_turso_replicas` in `crates/flotilla/tests/commands/archive.rs`.
- **Cost.** With `--timestamp`, a recovery reads the schema of each database that has changed since. One whose progress differs gets one more commit.
  For 3,000 small databases on the test store, of which 2,000 had pushed since, one run took 0.86 s instead of 0.47 s.
