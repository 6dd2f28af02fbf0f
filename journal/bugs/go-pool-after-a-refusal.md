# After one refusal, Go's pool lost `foreign_keys = OFF`

**Found by** an independent model tester of the clients. 0.5.0 has it.

**How it showed.** A pool of one connection set the pragma. After one 429, its `REPLACE` statements succeeded and cascaded: 9 of 100 orders remained.

**Cause.** After an HTTP error or a null baton, the client reports `driver.ErrBadConn`, and the pool opens a connection at the first URL. Only the serverless clients got status 200 for a refusal.

**Fix.** At a session URL, Go gets status 200 and a baton. A pool's request has none, and an entry node cannot encode one, so `-` stands for none.

**Twins.** The engine's own rejections, such as that of a lost temporary table, had a null baton. After `db.Exec("BEGIN")`, one refusal let the later statements autocommit.

**Test.** `pragma_outlasts_each_kind_of_refusal` and `transaction_of_separate_calls_commits_nothing_after_a_refusal`.

**Cost.** Go's error at such a URL has the message without the status.

**Open.** A proxy's own 502 [still has that effect](../client-defects.md). Refusing the pragma would also refuse it on a `sql.Conn`, which sends the same request and reports the loss.
