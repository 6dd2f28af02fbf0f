# Behind HAProxy, a frozen owner blocked a client for 31 s

**Found by** an independent model tester of the clients.

**How it showed.** One `@libsql/client` sent 50 writes a second through `haproxy.cfg`, and the owner got SIGSTOP. The takeover took 0.8 s, but no write succeeded for 31 s.

**Cause.** HAProxy marked the node down, and kept the requests that it had already sent there. They filled the client's 20 slots.

**Fix.** `silent-nodes.lua` closes a node's sessions once it is down and its checks have timed out for another 1.5 s, while the strict check is in use.

| Option | Verdict |
|---|---|
| `on-marked-down shutdown-sessions` | Rejected. It also closes sessions after a 503, so every drain and store stall would fail requests |
| The same, with `error-status L7OKC` for a 503 | Rejected. `use-server` ignores that state, so a cut-off owner would keep its databases' requests |
| A second proxy stage with its own check | Rejected. It doubles HAProxy's work |

**Twin.** The manual said that the file's health check has a long timeout. Only the fallback check has, and the manual now says so.

**Test.** `haproxy: a request at a frozen owner ends before the owner resumes`.

**Cost.** The configuration needs a second file, and Lua, which Debian's HAProxy has.

The original script copies only `haproxy.cfg`, so HAProxy does not start in it. A copy that also copies the second file passes on 0.4.2, with a longest gap of 3.1 s.
