# A change of the owner broke an export that had begun

**Found by** an independent model tester of the operator's tools: 3 of 2,602 SQLite exports during drains broke after their status.

**Cause.** A transfer restarted with the next owner's state, which cannot follow bytes of another. An export that outlasted any move or crash of its owner broke.

**Fix.** It [resumes with the same version](../cursors-across-moves.md#an-exports-move).

**Tests.** `export_of_a_changed_database_continues_after_a_drain_and_after_a_kill` and `export_of_an_unchanged_database_continues_without_a_history` failed before.

**Cost.** An export's start waits for the commits that are being uploaded, beside its confirmation.
