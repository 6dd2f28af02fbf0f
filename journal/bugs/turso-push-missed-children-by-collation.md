# A child that matched its parent only by collation blocked a Turso push

- **Found by** an independent model tester of the clients.
- **How it showed.** A parent `'a'` with `COLLATE NOCASE` had the child `'A'`. Each push of the parent's `DELETE` failed on the foreign key. Nothing was lost.
- **Cause.** The search for [the children of a removed key](../turso-push.md#foreign-key-actions) compared with the child's collation and affinity. SQLite's check uses the parent's.
- **Fix.** The search uses the parent's collation, and its affinity if that is numeric. So it also finds the text `'1'` of an integer parent.
- **Test.** `push_runs_the_actions_of_children_that_match_only_by_collation_or_affinity`.
- **Cost.** As in SQLite's own check, the search cannot use an index of a child with another collation, or without a numeric type beneath a numeric parent.
