# The default for foreign keys

[sqlite-build.md](sqlite-build.md#foreign-keys) explains why `DROP TABLE` ignores foreign keys until a stream sets the
pragma. That left two problems.

## A plain drop leaves orphans

`PRAGMA foreign_keys` reads 1, yet after `DROP TABLE users` the children stay, and the next user with that id owns them.
The goal was one default in which a rebuild keeps the children and a plain drop does not. No default does both, though a refusal
would replace the wrong answer with an error, at the cost of compatibility. When `DROP TABLE`
arrives in autocommit mode, a rebuild that refills the table from a copy or from the client has sent exactly the same
statements as a plain drop. None of these options was built.

| Option | Why not |
|---|---|
| Cascade, unless a table with a copy of the keys exists | A wrong guess deletes rows, and a rebuild may change or filter the keys |
| Cascade or refuse outside a transaction, and check at `COMMIT` inside one | The documented rebuild works without a transaction, and would lose rows or fail |
| Cascade or refuse when the table is created again | That is also the second step of a rebuild |
| Let the pragma read 0 | A tool that saves and restores it would turn off the checks of rows |

So the rows stay: an orphan can be deleted later, and a deleted row cannot be restored. The manual says how to drop a
parent for good.

## Deferred keys

SQLite decides a `COMMIT` by a counter, not by the rows. A drop that skips its implicit `DELETE` adds nothing for the
children that it orphans, but refilling the parent subtracts them. So a real orphan committed. Dropping the table with the
violation subtracted nothing, so that `COMMIT` failed.

| Option | Result |
|---|---|
| Run the `DELETE` only to count | Not built. The rename that ends a rebuild subtracts nothing, so every rebuild would fail |
| Check all keys at each commit after such a drop | Not built. A plain drop in a transaction would fail, as would a rebuild beside an old orphan |
| **Count the deferred violations from the rows, if the counter was not zero at or after the drop** | Chosen |

Its first version also failed on an old orphan of a deferred key.

## Older orphans, and added references

An independent model review of the manual's promises listed that as a bug, with two others.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A `COMMIT` failed on an orphan that preceded its transaction | The recount had no baseline | If it finds violations, a second connection counts those of the state before the transaction. Only an increase for a pair of tables fails | `older_orphan_fails_no_commit_and_hides_no_new_one` |
| `ADD COLUMN q REFERENCES p DEFAULT 1` was refused on a table with rows | It is the third schema change that reads SQLite's flag, and was not patched | It follows the default of the other two | `reference_with_a_default_can_be_added_unless_the_stream_has_turned_keys_on` |

Counting before each drop would make every migration scan its deferred keys. As with SQLite's own counter, deleting an old orphan
can offset a new one.

A plain drop still leaves its children to a later parent. `new_table_inherits_no_children_of_a_dropped_parent` is the expected
failure. Its statements equal those of `dropping_a_parent_keeps_its_children_for_a_later_refill`, a rebuild that must keep the
children, up to the values of the last `INSERT`. Any refusal or cascade that passes one fails the other, and the Python client
cannot opt out, since it closes the stream of its `PRAGMA foreign_keys = OFF`. So this is a choice of compatibility: refusing such a drop
until the stream sets the pragma would turn the wrong answer into an error, and break unchanged rebuilds.

## Violations that still committed

An independent model tester of the clients reported that deferred violations commit after a drop. Its script was lost, and reading the
code gave the first two rows. An independent model tester of the engine found the others in the baseline above.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A rebuild that omitted a referenced row committed | The recount ran only if SQLite had counted a violation | It runs after each such change. Without a counted violation it omits parent tables that do not exist, so a plain drop still commits | `rebuild_that_omits_a_referenced_row_does_not_commit` |
| A violation that `PRAGMA foreign_keys = IMMEDIATE` had kept committed | The recount saw only keys that were still deferred | It then checks all keys | `end_of_the_deferral_hides_no_orphan` |
| A new orphan committed if the parent table was missing at `BEGIN`, or an old orphan was deleted | The baseline was a count, and included the children of missing tables | Both connections list their violations by row, and a merge counts the new ones | `older_orphans_are_identified_by_their_rows` |
| An old orphan failed the commit after a rename | The counts were by table name | Rows are identified by root page and rowid | The same |

The cost is a scan of the deferred keys at each `COMMIT` or `RELEASE` after such a change. The identity by root page was wrong too:
see [deferred-key-identity.md](bugs/deferred-key-identity.md).
