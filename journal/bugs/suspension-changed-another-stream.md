# `foreign_keys = SUSPEND` changed another stream's setting

- **Found by** an independent model tester of the guards.
- **How it showed.** Beside concurrent writers, a stream with `OFF` cascaded a `DELETE` in 115 of 120 rounds, and after `RESUME` a default stream committed an orphan in 120 of 120.
- **Cause.** The end of a suspension was applied lazily, at the connection's next statement. A replay rolled back and pooled its connection without one, so the next stream's first statement restored the first stream's value.
- **Fix.** `Connection::detach`, which every pooled connection passes, ends the suspension. `load_session` asserts that in debug builds.
- **Test.** `replayed_suspension_changes_no_other_stream`.
- **Cost.** None.
