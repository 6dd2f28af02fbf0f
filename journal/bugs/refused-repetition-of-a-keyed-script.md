# A refused repetition denied the commit of a keyed script

**Found by** an independent model tester of histories. 0.4.0 and 0.4.1 have it.

**How it showed.** After a failed `COMMIT`, a script of one `INSERT` with an `Idempotency-Key` committed. Its repetition with an expired token got status 200 with `AUTH_EXPIRED`, which is final.

**Cause.** The entry node assumed that one statement with a transaction's baton cannot commit. But [such a script](script-after-failed-commit.md) autocommits on a new stream.

**Fix.** It counts as a request that may commit, so its refusal keeps the HTTP status.

**Test.** `keyed_script_after_a_failed_commit_keeps_its_status`.

**Cost.** None is known.
