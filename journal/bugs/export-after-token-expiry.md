# An export ran after its token had expired

**Found by** an independent model tester of the operator's tools.

**Symptom.** An export with a token of 3 s waited 12 s behind two slow downloads. It then returned a row that was written after the expiry.

**Cause.** The entry node checked the expiry before the queue, and the owner checked only for a revocation.

**Fix.** The owner checks both after it has pinned the version. A download of a version from before the expiry may finish.

**Twins.** SQL and stored responses already check the expiry after their waits.

**Test.** `export_is_refused_if_its_token_expires_in_the_queue` failed before.
