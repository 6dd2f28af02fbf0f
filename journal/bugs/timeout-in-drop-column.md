# A timeout in DROP COLUMN ended the node

**Found by** an independent model tester of the engine. Only 0.4.1 has it.

**How it showed.** The node ended with SIGSEGV when a deadline or a cancellation fell inside `ALTER TABLE DROP COLUMN`.

**Cause.** [A progress check](quadratic-compilation.md) made the search for a name's token return null. `DROP COLUMN` uses that result without a check.

**Fix.** Its searches, of which there are at most two, make no progress check. No other caller reads the result.

**Test.** `drop_column_survives_a_timeout_at_each_progress_check` crashed before.

**Cost.** None is known.
