# Wrong results through stock clients

Documented caveats, which an independent model review of the manual's promises listed as bugs. Each cause is in the client's source.

## What the server now prevents

| Client | How it showed | Cause | Fix |
|---|---|---|---|
| Go, over WebSocket | A write with a response of over 16 MiB ran three times | The client takes the message for a broken connection, and `database/sql` retries | A socket with Go's user agent and `hrana1` gets `OUTCOME_UNKNOWN` in place of such a response |
| Django | If a statement of `atomic()` failed, the others committed, without an error | The client sends an unconditional batch, and ignores its errors | Its batch is recognized by its first and last steps. It stops at an error, rolls back, and gets an HTTP error |
| Django | Blobs were refused, and read as `None` | The client expects base64 in the field `value` | Arguments may use that field. Version 1 adds it for the user agent `Python-urllib`, which doubles those blobs' size |

Tests: `go_client_gets_errors_that_leave_its_connection_usable`, which sends Go's headers but does not run that client, and
`test_django_migrates_and_stores_models`.

That error was first always 400, and an independent model tester of the engine lost a write to it. The client has one buffer for nested
blocks, and raises `IntegrityError` for 400. An application caught it around an inner block, and the outer block continued without its
earlier statements. A batch now fails with 409, a plain `DatabaseError`. At first a single statement kept 400, and an independent model tester of the
latest fixes showed that it can be the outer block's, sent by a read in the inner one. The cost is that no buffered write raises `IntegrityError`. An application that catches that around
an inner block still loses them: the server cannot see the blocks.

## What it cannot

In each case the server gets the same requests as from a correct program that needs the opposite result.

| Client | Remaining defect | The same requests come from | Expected failure |
|---|---|---|---|
| Serverless | After a network or proxy error it drops its baton, and the rest of the transaction autocommits | Another connection with the same token, which writes while the first is idle | `serverless.test.ts` |
| Go, over WebSocket | If the socket breaks before the response, the write runs again on a new socket | A program that runs the same statement twice | `go_client_writes_once_if_its_socket_breaks`, which replays its requests |
| Django | In `atomic()`, it sends a statement with `RETURNING` without `BEGIN`, and commits earlier writes before a read | Statements outside `atomic()` | `test_django_rolls_back_a_created_model` |
| Django | If `DatabaseError` is caught around an inner `atomic()`, the outer block loses its earlier writes | One block that must roll back as a whole | `test_django_keeps_the_outer_block_after_an_inner_error` |
| Django | After a broken connection during a commit, it buffers all later writes and never sends them | An idle program, once the connection has broken. The server does prevent [the client's timeout in a store outage](bugs/django-commit-timeout.md), which had the same effect | `test_django_sends_writes_after_a_broken_commit` |
| Python `libsql` | It converts integers from 2^31 to floats before it sends them | A program that binds that float. Above 2^53 the digits are already lost | `test_large_integer_keeps_its_value` |
| Python `libsql` | It sends no `BEGIN` before a write that starts with `REPLACE`, `WITH` or a comment, so `rollback()` keeps it | A connection in autocommit mode, which sends no `COMMIT` and needs the write to be durable | `test_rollback_undoes_the_first_write` |
| Django | In `atomic()`, it reports one row for a buffered `UPDATE`, so `save()` with a new primary key, and `loaddata`, send no `INSERT` | `filter(pk=...).update(...)` of an absent row, which must neither insert nor fail. `test_django_sends_the_same_request_for_a_save_and_an_update` compares the bytes | `test_django_saves_a_new_model_with_a_primary_key` |
| Rust | After a conflict clause has rolled back a `Transaction`, and another statement has run, `commit()` succeeds without a request | A Python program that catches the error and continues, as it can with a local file | `commit_fails_after_a_conflict_clause` |
| Python, Rust, `@libsql/client`, Go over HTTP | It closes the stream of a lone `PRAGMA foreign_keys = OFF`, so a later `REPLACE` or `DELETE` cascades | Another connection with the same token, which needs the default | `test_pragma_applies_to_the_next_statement` |

An independent model tester of the clients found the last four. An error for the lone pragma would break the table rebuild that the manual supports, which sends
the same request first (`test_rebuilding_a_parent_keeps_its_children`), and Django's `migrate`.
