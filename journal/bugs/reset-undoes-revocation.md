# `repair --reset-shard` made a revoked token valid again

Found by an independent model tester of the operator's tools. After the manual's procedure for an outdated manifest, a token that had been revoked after that copy read the database, and the report did not mention tokens.

**Cause.** A revocation returns once a snapshot has it, so that no repair of a log can lose it. But this repair gives up snapshots, and kept the copy's settings.

**Fix.** If it gives up any record, it revokes the tokens of all databases of the shard, and reports that. Nothing shows which of them had a revocation.

| Option | Verdict |
|---|---|
| Change the settings in the repaired manifest | A surviving record with older settings would replace them in the replay. Not built |
| Revoke in each replay | No record would tell the archive. Not built |
| **Note it in the manifest, and let the next owner log it for each database before its first request** | Chosen |

**Twin.** The lost records can also have an undelete and a revocation. So the note stays, and the undelete of a database that was deleted before it revokes too.

**Test and cost.** `reset_of_an_outdated_manifest_revives_no_revoked_token`. The shard's tenants need new tokens, and its claims read the whole catalog until the next snapshot.
