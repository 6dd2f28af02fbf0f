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
`VACUUM` has no commit hook, so it can succeed after a late cancellation. A cancellation does not undo a pragma's setting, or what `optimize` has already committed.
An independent model tester showed that for a pragma with a comment of 300 KB. `cancelled_pragma_has_no_effect` is expected to fail. No fix was tried.
