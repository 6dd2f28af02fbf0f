# `UNSAFE_REQUEST` hid a statement's error, and refused valid scripts

- **Found by** a model review of the release.
- **How it showed.** In a request that closed its stream, a failing statement after a pragma or `CREATE TEMP` got the refusal instead of its error. So did `CREATE TEMP TABLE` followed by `PRAGMA table_info` or `EXPLAIN`.
- **Cause.** Only a successful statement, and no pragma or `EXPLAIN`, counted as a use of the set-up.
- **Fix.** An error counts as a use, and so does any pragma that neither assigns nor reads a setting back. A refusal that is still necessary quotes the statement's error.
- **Test.** `refusal_hides_no_error_of_a_statement`, and `closing_request_runs_if_it_loses_nothing`.
- **Cost.** None.

A tester of the fix found that it accepted a closing `PRAGMA foreign_keys = OFF; PRAGMA user_version`, so the next call's `DELETE` cascaded. No reading pragma depends on that setting, so none counts as its use.
The test is `reading_pragma_is_no_use_of_disabled_foreign_keys`.
