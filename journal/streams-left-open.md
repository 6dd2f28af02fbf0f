# Failures of single requests that stay open

These were examined after [cursors and exports](cursors-across-moves.md) had been fixed. No option below was built.

| Bug | Option | Why not |
|---|---|---|
| A request crosses a drain's close frame | A ping before the close | A client can send at any moment before it has read the close, and no response may follow one. The request does not run |
| [A `COMMIT` behind 4,096 requests](bugs/websocket-commit-behind-waiting-requests.md) | A higher limit, or a file for the input | Each only moves the point at which the socket is not read |
| [Above 512 slow requests in transactions](bugs/burst-of-transactions.md) | Let further ones wait until a job has computed for long | 512 jobs on one core need 50 s for 100 ms each, during which short transactions would wait again |
| [`BLOCKED` drops temporary tables](bugs/four-small-deviations.md) | Veto the commit in SQLite's hook | The hook precedes the write of the pages, so it cannot tell a statement that changes nothing. Earlier statements of the refused request would keep their temporary changes |
| A restore of a UTF-16 file fails a stream with a temporary table | Keep the stream | All databases of a SQLite connection have one encoding, so its temporary tables would have to be rebuilt. The loss is reported, as after a move |

## Leads, by the code alone

| Lead | Result |
|---|---|
| A timeout before a script's `BEGIN` | [Fixed](bugs/timeout-before-a-begin.md) |
| A displaced receipt lets a keyed `BEGIN IMMEDIATE` run again | No write runs twice: a commit has its receipt in its own record. The repetition gets the kept outcome, or else opens a second transaction after the first has timed out |
| Rust's `ROLLBACK TO` after a failed `COMMIT` counts as a script | That rule now applies only to Python's package |
| `COMMIT; BEGIN IMMEDIATE` keeps the old lock time | The request has not released the lock, so a new time would let it starve other writers |
| Unread WebSocket responses are in no account | One above 4 KiB is a slice of a body that `hold_response` counts |
| A forwarded `cancel` can run twice; an evicted write keeps its lock | Both are possible, and were not reproduced |
