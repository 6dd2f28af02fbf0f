# A failed INSERT kept its row after `defer_foreign_keys`

**Found by** an independent model tester of the engine. 0.3.0 and 0.4.0 have it.

**How it showed.** A text ran once under that pragma. In a later transaction it failed on a missing parent, but its row stayed and committed. A `DELETE` passed `RESTRICT`.

**Cause.** SQLite reads the flag when it compiles, and clears it at the transaction's end without expiring statements. The statement cache then reused them.

**Fix.** `flotillaEndDeferral` expires them at a commit, a rollback, and the twin `EXPLAIN PRAGMA foreign_keys = IMMEDIATE`. Each is compiled once more.

**Test.** `cached_statement_checks_its_keys_after_the_deferral_has_ended` failed before.
