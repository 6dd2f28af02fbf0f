# A 403 counted as a lost log store

Found by an independent model tester of the stores. An operator without `s3express:CreateSession` got 403 from three intact buckets. `verify` advised abandoning them, `repair` did so, and 0 of 20 rows remained.

**Cause.** Any error within 3 s permitted an abandonment. The client had one kind of error for a refused connection and for refused credentials, and the check of each new connection hid the cause.

**Fix.** The client tells a missing bucket and a missing answer from other errors. An abandonment needs a missing bucket or identity, or 30 s in which no server answers. Any other response refuses it, also 500, `SlowDown` and a failed TLS handshake, and the commands then omit the advice.
A copy with another name may give up all buckets of its original without that evidence, since it may have no access to them.

**Tests.** `only_silence_or_a_missing_identity_shows_that_a_log_bucket_is_gone`, the scenario `abandonment-of-refusing-bucket`, and the mutation `abandon-refusing-bucket`, which loses commits.

**Cost.** Abandoning a silent store takes 30 s. One that answers only with errors must be deleted or stopped first. A connection that times out now counts as silence at a start too, so a node waits 5 minutes for it.
