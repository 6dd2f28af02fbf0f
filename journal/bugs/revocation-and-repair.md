# `repair` could undo a revocation

**Found by** an independent model review of the manual's promises.

**How it showed.** A node died after a revocation, and the batch with its record was damaged. After `repair --yes`, the revoked token worked again.

**Cause.** A revocation was an ordinary record, which is only in a log until the shard's next snapshot. A repair cannot tell what an unreadable record held.

**Fix.** The route has the owner store a snapshot before it answers. The manifest then holds the revocation, and a repair keeps the manifest's state. If that step fails,
the response is `OUTCOME_UNKNOWN`, and says that the tokens are revoked and that the request must be repeated.

**Rejected.** A repair could revoke the tokens of all databases of the shard, but that stops hundreds of applications that have lost nothing.

**Twins.** A deletion or a restriction can still be given up, like any commit, and the manual says so. An owner of release 0.3.0 stores no snapshot.

**Test.** `repair_does_not_undo_a_revocation`.

**Cost.** One snapshot for each revocation. The tokens fail as early as before, but the response waits for that snapshot, and for a move of the shard that is in progress.
