# Exports with two LIKE indexes cannot be imported

**Found by** an independent model tester of the fixes after 0.4.0.

**How it shows.** Two indexes with `LIKE` are filled under `case_sensitive_like`. One is unique only under that pragma, and the other has different entries under the default.
The import of a dump fails. 0.3.0 and 0.4.0 refuse both formats. Commit 6ca0e7e accepted them, but left [indexes that missed rows](imports-and-case-sensitive-like.md).

**Cause.** `repair_case_sensitive_file` requires the whole file to pass its check under the pragma. A dump builds the second index under the default, and so does that repair.
The result passes under neither setting, so an imported SQLite file cannot be exported and imported again.

**Open.** No fix was tried, for lack of time. The check would have to accept each index under either setting, and SQLite checks only whole tables.
`dump_with_two_indexes_that_were_filled_under_case_sensitive_like_is_imported` is expected to fail.
