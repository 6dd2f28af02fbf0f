# A revoked token got `STREAM_NOT_OPEN`

**Found by** an independent model tester of the streams. The fix for [idle sockets](revoked-tokens-on-idle-sockets.md) caused it, and no release has it.

**How it showed.** After a revocation, stock WebSocket clients reported `STREAM_NOT_OPEN` instead of `UNAUTHORIZED`, so a program fetched no new token.

**Cause.** `open_stream` refused the token. The clients send their statement behind it, and report only that statement's error.

**Fix.** That check is undone. `store_sql` keeps it.

**Test.** `statement_behind_open_stream_reports_a_revoked_token` fails with the check.

**Cost.** A revoked token's open socket can open streams of 4 KiB each, until buffers are scarce and the socket is closed.
