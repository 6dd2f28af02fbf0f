# A Turso push lacked rows of the replica's foreign key actions

- **Found by** an independent model tester of the fixes of replicas, before a release.
- **How it showed.** After a cascading `DELETE`, the replica could not push again. If a new parent reused the rowid, the push succeeded, and that parent had the deleted children.
- **Cause.** A push ran no action, on the assumption that it has all rows that the replica's actions have changed. Version 0.7 loses some, and a batch can end before them. The differential test had the replica's keys off.
- **Fix.** At its end, a push runs the actions of the keys that stay absent. It is refused if a reused key has children that may be lost changes ([design](../turso-push.md)).
- **Test.** `push_runs_the_actions_of_parent_keys_that_stay_absent`, `push_that_reuses_a_parent_key_is_refused_while_its_children_may_be_lost_changes`, and `replica-differential.test.ts` with the replica's keys on.
- **Cost.** Up to three more queries for each removed key of a parent. Before version 0.8, a `REPLACE` of a parent with few children is refused.
