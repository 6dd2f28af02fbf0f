# A later migration file adopted an earlier one's orphans

**Found by** an independent model tester of the operator's tools. File 1 dropped `roles`, and file 2 created and seeded it. File 1 alone failed, but both together succeeded,
and a guest's grant joined to `admin`. A dry run of file 1 succeeded too.

**Cause.** All pending files share one transaction, and the node checks dropped parents only at `COMMIT`. The same held for a legacy rename, and for keys that are `INITIALLY DEFERRED`.
In the other direction, orphans that file 2 left under `foreign_keys = OFF` failed the check of file 1's rebuild.

**Fix.** Between files, and at the end of a dry run, the command runs the checks of a commit. `PRAGMA dropped_parent_check` checks the transaction's drops, and forgets them.
A query of the command's own would also fail on orphans that precede the drop. `foreign_keys = VERIFY` cannot do it, since a file may end a deferral in the middle of a rebuild.

**Twins in the command's checks.** `SELECT * FROM main.pragma_foreign_key_check` did not fail a migration, and a Java migration such as `V1_1__x.java` was skipped silently.

**Test.** `each_file_must_leave_a_state_that_could_commit`, of whose six cases four failed before.

**Cost.** After a drop, each further file of the run scans the deferred keys once more.
