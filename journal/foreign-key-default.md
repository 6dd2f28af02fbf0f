# The default for foreign keys

[sqlite-build.md](sqlite-build.md#foreign-keys) explains why `DROP TABLE` ignores foreign keys until a stream sets the
pragma. That left three problems.

## A plain drop left orphans

`PRAGMA foreign_keys` read 1, yet after `DROP TABLE users` the children stayed, and the next user with that id owned them.
When `DROP TABLE` arrives, a rebuild that refills the table has sent exactly the same statements as a plain drop. So we first kept
the rows and documented it. That was wrong: captures of Alembic, Knex and `drizzle-kit push` show that all three drop and rename inside
one transaction, so a check at the commit separates the two cases for every tool that we list.

| Option | Result |
|---|---|
| Cascade, unless a table with a copy of the keys exists | Not built. A wrong guess deletes rows, and a rebuild may change or filter the keys |
| Let the pragma read 0 | Not built. A tool that saves and restores it would turn off the checks of rows |
| Extend the recount of deferred keys (below) to all keys | Not built. It scans every table with a key, and identifies an orphan by its rowid, which a rebuild of the child can change |
| **Check the dropped table's children at the commit** | Chosen: `dropped_parents.rs` |

The baseline is taken just before the drop: the key values that have no parent, with their counts. It needs no second connection, and
no knowledge of renamed children. The price is two scans of the children, and none for a table without any.
In autocommit mode the check runs at the end of the request, whose commits are published together, so a script works without `BEGIN`.
A failed `COMMIT` first left its transaction open, as SQLite does for a deferred key. An independent model tester showed that Knex then sends no `ROLLBACK`,
so its next writes were acknowledged and never committed. The transaction is now aborted.
A rebuild in separate autocommit requests now fails at its drop and loses nothing. Of the listed tools, only a hand-written Kysely migration did that.

## A rebuild deleted its children

Knex reads 1 from the pragma, and later restores it with `ON`, under which `DROP TABLE` cascades. Its next rebuild sends `OFF` inside its
transaction, where SQLite ignores it.

| Option | Result |
|---|---|
| `ON` after `OFF` returns to the default | Not built. A program that loads data under `OFF` and then expects SQLite's cascade would get an error |
| **`OFF` inside a transaction restores the default for its drops** | Chosen. Knex's rebuild succeeds |
| **Fail the commit if a drop has run actions, and another table was then renamed to its name** | Also chosen. It covers tools that send no `OFF`, as Knex 3.3's `dropColumn` in a transaction, and Drizzle's scripts, which send `ON` between two rebuilds. A plain drop, or a drop and `CREATE`, still cascades |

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
