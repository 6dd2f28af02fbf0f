# `vector_top_k` refused a key with an empty name

**Found by** an independent model tester of the upgrade. No release had it.

**How it showed.** A search of a table `WITHOUT ROWID` whose key is named `""` failed, with the error for a hidden rowid.

**Cause.** The lookup of the key's name returns NULL if columns hide the rowid, and NULL was read as an empty text.

**Fix.** The lookup returns the name in quotes, which is never empty.

**Test.** The last case of `search_of_a_table_without_rowid_returns_its_keys`, which failed before.
