# An export from the bucket showed a pending commit

Found by an independent model audit, as an expected failure that no page listed. `export --store` had a row that a later read lacked.

**Cause.** It took every stored batch. The owner shows a commit only once it has the store's response, and a sealer may discard a batch that is in one of three buckets.

**Fix.** The export waits until a heartbeat covers its last entry, or the log is sealed. The second later heartbeat was written after the export began, so it covers all earlier acknowledgments, and the export ends there.

**Test.** `read_is_not_older_than_an_earlier_export_from_the_bucket`, which was that expected failure.

**Without one log bucket,** a batch in only one of the others may be acknowledged, or may be discarded by a later sealer. Omitting it or refusing the export would break the promise in the first case, which is the loss of a zone.
So if the owner is silent and nobody seals it, the export copies that batch to the other bucket. That equals a late upload by the owner, which the protocol allows at any time. The test is `takeover_discards_no_commit_of_an_export_without_one_log_bucket`.

**Still open** with read-only credentials: every response is the same in both cases, and only a write can decide. The export warns, and `takeover_discards_no_commit_of_a_read_only_export_without_one_log_bucket` is expected to fail.
A refusal was built and undone: it failed `export_shows_every_acknowledged_commit_without_one_log_bucket`, the promise that read access and two log stores suffice.
A paused owner can also lack a last entry for a moment after it resumes.

**Cost.** An export starts up to 2 s later beside a busy node, 5 s after a kill of all nodes, and 5 s more if that write is refused.
