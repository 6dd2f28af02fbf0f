# `PRAGMA auto_vacuum` was acknowledged and lost

- **Found by** an independent model tester of public bug reports.
- **How it showed.** Between two calls of `@libsql/client`, the mode did not reach the `VACUUM`. `secure_delete` was lost in the same way.
- **Cause.** Only session pragmas were carried in a session URL or refused, and these are connection pragmas.
- **Fix.** Both are now. `auto_vacuum` counts only while it differs from the database's mode, so start-up code that repeats it passes. The loss of the other three changes no effect without an error.
- **Test.** `url_keeps_auto_vacuum_and_secure_delete_across_closed_streams`, and the two tests of closing requests beside it.
- **Cost.** A lone call with one of them fails in `@libsql/client`.
