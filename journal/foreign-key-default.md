# The default for foreign keys

[sqlite-build.md](sqlite-build.md#foreign-keys) explains why `DROP TABLE` ignores foreign keys until a stream sets the
pragma. That left two problems.

## A plain drop leaves orphans

`PRAGMA foreign_keys` reads 1, yet after `DROP TABLE users` the children stay, and the next user with that id owns them.
The goal was one default in which a rebuild keeps the children and a plain drop does not. None exists: when `DROP TABLE`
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

The remaining cost: such a transaction also fails on an old orphan of a deferred key. It stays open, so the client can
delete that row and commit.
