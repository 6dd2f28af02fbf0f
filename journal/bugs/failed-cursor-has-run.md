# A WebSocket cursor failed as a whole, yet its write had run

**Found by** an independent model tester of the clients. 0.3.0 and 0.4.0 have it.

**How it showed.** `open_cursor` got `SQLITE_NOMEM`. The application repeated the batch, and committed its `UPDATE` twice.

**Cause.** The node stores a socket's SQL texts before the batch, and reports their error as the cursor's. The batch ran regardless.

**Fix.** It is skipped after such an error. `cursor_runs_no_step_if_its_sql_cannot_be_stored` failed before.
