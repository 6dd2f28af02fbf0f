# An import changed an integer default of a TEXT column

**Found by** an independent model tester of the fixes after 0.4.0. No release has it.

**How it showed.** Beside an indexed `TEXT DEFAULT 0.50`, the old rows of a column with `TEXT DEFAULT 00000` changed from `'0'` to `'00000'`.

**Cause.** [The repair](stale-indexes-in-imports.md) stored the text of every numeric default, but SQLite 3.40 also reads a 32-bit integer as a number.

**Fix.** It skips those defaults.

**Test.** `index_on_a_float_default_of_an_older_version_is_imported`.
