# A pragma without its semicolon hides the next statement (open)

**Found by** an independent model tester of the last fixes. 0.3.0 has both cases. No fix has been tried.

| How it showed | Cause | Expected failure |
|---|---|---|
| After `PRAGMA journal_mode=WAL` without a semicolon, a copy was skipped, and the `DELETE` after it committed. SQLite gives a syntax error | `StatementKind::classify` goes by the pragma's name, and `rewrite` replaces the whole text | `journal_mode_without_its_semicolon_is_a_syntax_error` |
| The same after `PRAGMA cache_size=10MB` in a [large Go script](hidden-rollback-in-scripts.md) | `may_ignore_step_error` knows "syntax error", but not "unrecognized token" | `malformed_pragma_aborts_a_large_script` |
