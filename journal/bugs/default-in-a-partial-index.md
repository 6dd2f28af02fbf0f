# An import changed a default that only a partial index held

**Found by** an independent model tester of the commands. 0.3.0 refuses the file, or has the bug if the index has an expression.

**How it showed.** In a file of SQLite 3.40, the old rows of an added `TEXT DEFAULT 0.50` became `'0.5'`, although an index with `WHERE` or an expression had `'0.50'`.

**Cause.** [The repair](stale-indexes-in-imports.md) rebuilt those indexes before it compared them with the quoted default.

**Fix.** It compares before the rebuild too. A second tester found a twin, `DEFAULT (0.50)`, whose literal is now found inside its parentheses.

**Test.** `index_on_a_float_default_of_an_older_version_is_imported` failed before.

**Limit.** SQLite checks all indexes of a table together. If one has stale floats, only plain indexes can show the old default, and the rows otherwise read it as this version of SQLite does, as without any index.
