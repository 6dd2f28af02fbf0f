# A cancelled statement committed

**Found by** an independent model tester of the engine. 0.3.0 has it.

**How it showed.** `cancel` counted a `DELETE` that waited for the pages of a cold database. It ran for another 7 s, and committed.

**Cause.** Only the periodic progress check read the flag, and a wait for a page does not make one due. The engine ignored a cancellation unless SQLite had failed on it.
The statement timeout was a twin.

**Fix.**

- After each page read, a cancellation or a passed deadline interrupts the next opcode.
- SQLite's commit hook and `cancel` compete for one atomic state. A statement is either counted and rolled back, or commits and is not counted.
- A counted statement fails and aborts its transaction, even if SQLite has finished it.

**Tests.** The three of the engine's `cancellation.rs` failed before.

**Cost.** Each page read also reads the clock. That was not measured.

**Limits, by the code.** A pending fetch is not interrupted, and an opcode that scans, as for `count(*)`, reads up to 512 KiB more.

## Statements without a commit hook

An independent model tester showed that a pragma with a comment of 300 KB failed with `STATEMENT_CANCELLED`, and still applied. The tests below reproduced two twins.

| How it showed | Cause | Fix | Test, which failed before |
|---|---|---|---|
| A cancelled pragma applied | SQLite applies a setting while it compiles the pragma | The authorizer, which runs just before, competes with `cancel` as the commit hook does | `cancelled_pragma_has_no_effect` |
| A counted `VACUUM` succeeded | It commits by copying its file | A patch calls the commit hook before the copy | `cancelled_vacuum_has_no_effect` |
| A cancelled `PRAGMA optimize` stored statistics | With one table, its `ANALYZE` commits by itself, and the hook ignored nested statements | That commit counts as the pragma's | `cancelled_optimization_has_no_effect` |

The first test needed a race. Now each cancels its statement from the test's clock, at each reading in turn.

**Cost.** `VACUUM` cannot be cancelled during its final copy.
