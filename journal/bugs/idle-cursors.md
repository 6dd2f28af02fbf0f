# Idle cursors blocked other tenants' large requests

**Found by** an independent model tester of the clients.

**How it showed.** Two WebSockets opened cursors of 255 MiB in all, and stayed idle. A third database's request of 1.5 MB waited 10 s and got 429,
even after the two databases had been deleted.

**Cause.** A cursor counted as an unread response, but lacked the timeout of one.

**Fix.** After that timeout, its remaining entries are copied to the budget of socket state. Only if they do not fit is the cursor discarded, and
`fetch_cursor` then fails with `OUTCOME_UNKNOWN`, since the batch has run. For the deleted databases, see [revoked-tokens-on-idle-sockets.md](revoked-tokens-on-idle-sockets.md).

**Rejected.** The first fix discarded every cursor of over 4 KiB at the timeout, which breaks programs that pause between fetches. Counting cursors as socket state from the
start would halve the room for those that are read at once.

**Tests.** `unread_cursor_frees_its_buffer`, `paused_cursor_frees_its_request_buffer_and_continues`, `paused_cursor_that_does_not_fit_fails_with_an_error`.

**Cost.** One copy of a slow cursor. Slow cursors of over 2 MiB per database share 128 to 144 MiB with streams and stored SQL, where they had 256 to 288 MiB.
While they fill that, other databases can keep 2 MiB of socket state each.

## What remains

| Case | Verdict |
|---|---|
| Unfetched cursors hold request buffers for their first 15 s, so other databases' large requests can get 429 | A [documented limit](../../docs/api.md#limits-of-the-client-port): any unread response does that, within the same bounds and timeout |
| Slow cursors fill the budget of socket state | A documented limit, on the same page. The database gets the documented errors, and others keep their 2 MiB |
| While buffers are plentiful, a revoked token's idle sockets keep what they hold | Open. It breaks the promise that a revoked token cannot hold its database's buffers, although they are freed once they are scarce. `revocation_frees_a_small_cursor` is expected to fail. See the [rejected fix](revoked-tokens-on-idle-sockets.md) |
