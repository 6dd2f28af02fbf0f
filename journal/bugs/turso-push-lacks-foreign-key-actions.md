# A Turso push lacked rows of the replica's foreign key actions

- **Found by** an independent model tester of the fixes of replicas, before a release.
- **How it showed.** After a cascading `DELETE`, the replica could not push again. If a new parent reused the rowid, the push succeeded, and that parent had the deleted children.
- **Cause.** A push ran no action, on the assumption that it has all rows that the replica's actions have changed. Version 0.7 loses some, and a batch can end before them. The differential test had the replica's keys off.
- **Fix.** At its end, a push runs the actions of the keys that stay absent. It is refused if a reused key has children that may be lost changes ([design](../turso-push.md)).
- **Test.** `push_runs_the_actions_of_parent_keys_that_stay_absent`, `push_that_reuses_a_parent_key_is_refused_while_its_children_may_be_lost_changes`, and `replica-differential.test.ts` with the replica's keys on.
- **Cost.** Up to three more queries for each removed key of a parent. Before version 0.8, a `REPLACE` of a parent with few children is refused.

## Two regressions of that fix

A second model tester found both before a release, with version 0.7 of the client.

**A nested cascade revived rows.** The replica deleted a user, whose order and its item cascaded, and another user's new order reused the rowid. The client lost the order's `DELETE`, so its upsert moved the old order, with the item, to a living user.
Such a `DELETE` now records the referenced keys of its descendants. A later `INSERT` of one counts as a reused key, and the push is refused while unchanged children remain.
Running the cascade there would push the right rows, as 0.5.0 did, but would silently delete the children of a row that a replica with its keys off has upserted. The cost is that refusal, and a query for each descendant that is a parent.
Test: `push_that_reuses_the_key_of_a_cascaded_row_is_refused_while_that_row_has_children`.

**A lost cascade kept a unique value.** The action waited for the end of the push, but `UNIQUE` is checked at once, so a new row with the deleted child's value blocked each push and pull.
After that error, the push now runs the possibly lost actions of absent keys, and repeats the step once. Test: `push_may_reuse_the_unique_value_of_a_child_whose_delete_is_lost`.
