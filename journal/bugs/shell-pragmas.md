# The shell forgot its pragmas

**Found by** an independent model tester of the data tools.

**Symptom.** After `PRAGMA foreign_keys = OFF` and a refused request or Ctrl-C, a `REPLACE` deleted child rows.

**Cause.** The shell dropped the baton, which carries the pragmas, and continued on a new stream.

**Fix.** It records each assignment that lasts, and repeats them on a new stream before the next statement, which does not run if that fails. It records neither
pragmas that write, nor `foreign_keys` inside a transaction, where SQLite ignores it. Keeping the baton does not work after Ctrl-C, since the request has used it.

**Twins.** A node's null baton, after it has lost temporary objects, reset the pragmas too. Temporary objects cannot be restored, and vanished silently, so
that a name could then mean the real table. The error now says that they are lost. A script ends at its first error, and was not affected.

**Test.** `pragmas_outlast_a_refusal_and_an_interruption`, on a pseudo-terminal from util-linux's `script`.

**Twins, found by a second tester.** The new stream also starts with a `last_insert_rowid()` of 0, and without a pending `auto_vacuum` or `defer_foreign_keys`. The shell cannot know
whether the interrupted statement changed them, so its error now names them. That error also called an abandoned transaction "no longer open" while its statement still held the lock, which it does
within the limits on time. It now says so.
