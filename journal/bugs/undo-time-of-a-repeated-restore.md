# The undo command of a restore undid nothing

**Found by** an independent model tester of the operator's tools. The owner died between a restore's commit and its response, while the application wrote. `db restore` printed a time after the restore.

**Cause.** The successor answered the repeated request with the database's current description, whose `last_commit_at_ms` was that of a later commit.

**Fix.** The receipt of a `Replace` has the time of its record, and a repeated restore returns that. So clients of the HTTP API get it too, without a new field. The other fields describe the current state.

**Test.** The scenario `repeated-restore`, which failed before. There is no cost.
