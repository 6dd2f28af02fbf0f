# The dump of a damaged file was imported as an empty database

**Found by** an independent model tester of the operator's tools. 0.3.0 and 0.4.0 have it.

**How it showed.** `sqlite3 shop.db .dump | flotilla db import shop -` exited with 0 and created none of the 20 tables of a truncated file.

**Cause.** If the schema is unreadable, `.dump` reports that only in comments, and ends in `COMMIT`. The import knew only `ROLLBACK; -- due to errors`.

**Fix.** The splitter records those comments. The import refuses the dump, and so does the shell, its twin.

**Tests.** `incomplete_or_unusable_dumps_are_refused` and `nothing_runs_after_a_pasted_quit_or_the_error_comment_of_a_dump` failed before.
