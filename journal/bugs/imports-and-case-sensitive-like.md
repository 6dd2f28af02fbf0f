# Imports of rows that were written under case_sensitive_like

| How it showed | Found by | Cause | Fix |
|---|---|---|---|
| An imported unique index with `LIKE` missed rows, which 0.4.0 had rebuilt | An independent model tester of the fixes after 0.4.0 | A file that [passed its check under the pragma](unrestorable-exports.md) was not repaired | Each index of such a file or dump is rebuilt, unless its rows conflict under the default |
| No export with a virtual `NOT NULL` column that is NULL under the default could be imported | A developer, from the code | The check and `INSERT` evaluate it | Both treat it as a failing column |
| A dump changed a stored column with `LIKE` beside such an index. No release has it | A developer, from the code | Its rows were inserted under the pragma | The dump states the stored values |

**Tests.** `both_exports_of_tables_with_failing_or_stale_expressions_are_imported` and `dump_keeps_stored_values_beside_an_index_that_needs_case_sensitive_like`.

**Cost.** One more check of a file with `LIKE` that fails its first, and a check after a dump with that pragma.
