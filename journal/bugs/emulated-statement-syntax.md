# An emulated statement without its semicolon hid the next one

**Found by** an independent model tester of the last fixes. 0.3.0 and 0.4.0 have it.

**How it showed.** After `PRAGMA journal_mode=WAL` without a semicolon, a copy was skipped, and the `DELETE` after it committed. SQLite gives a syntax error.

**Cause.** The statement was recognized by its first words, and its text never reached SQLite's parser.

| Statement | Fix | Test |
|---|---|---|
| `PRAGMA journal_mode` | SQLite compiles every form but the plain ones | `emulated_statement_without_its_semicolon_is_a_syntax_error` |
| Twin: `ROLLBACK` of an aborted transaction | Only the whole statement ends it | `rollback_without_its_semicolon_ends_no_aborted_transaction` |
| Twin: statements for `sqlite_stat1` or `sqlite_sequence` in a dump, whose errors an import ignores | A syntax error fails the import | `ignored_statement_without_its_semicolon_fails_the_import` |
| Twin: the six pragmas that `db migrate` replaces, such as `foreign_keys` | It refuses tokens after the value | Three cases in `migration_formats.rs` |

`BEGIN READONLY` and `ALTER COLUMN` already failed. [Go's large scripts](hidden-rollback-in-scripts.md) had another cause.

**Cost.** A connection that has run an unusual form, such as `PRAGMA main.journal_mode`, is not shared with other databases.

An independent model tester of this fix found that it refused a dump's `sqlite_sequence(name VARCHAR(255), seq)`. The check now matches parentheses.
