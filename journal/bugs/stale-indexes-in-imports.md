# Intact files of an older SQLite were refused as damaged

**Found by** an independent model tester of the data tools.

**Symptom.** A file or a dump of SQLite 3.40 with `0.1 + 0.2` in an FTS5 table failed with "fts5: checksum mismatch". A partial index on `round(a, 2)` failed too.

**Cause.** Floats now become texts with 17 digits instead of 15, and some functions have changed. Only indexes on expressions were rebuilt, and only in files.

**Fix.** After a failed check, files and dumps share one repair. It also rebuilds partial indexes, and each FTS3 or FTS5 table that fails its own check and has a
float in its own content. Without a float the mismatch is damage, and is still refused. The whole check then runs again.

**Twins.** Contentless tables, those with external content, and FTS4 are not compared with their content, so they were never refused. They keep their older tokens.

A second tester found two more in files of 3.40. A trigram table with a NUL in a text is rebuilt too. An index on an added column with `TEXT DEFAULT 0.50` was rebuilt at first, but a third tester showed
that the index is right and the rows read differently, as `0.5`, in this version of SQLite. The rebuild only erased that evidence, so it was removed. 0.4.0 refuses such a file. The repair now checks the table with the default in quotes. If its indexes agree with that, it stores the value in the rows.
`index_on_a_float_default_of_an_older_version_is_imported` failed before. An index on an added `TEXT DEFAULT TRUE` is still refused: `integrity_check` of SQLite 3.40.1 fails on that file too.

**Test.** `both_exports_of_tables_with_failing_or_stale_expressions_are_imported`.
