# Transfers ended while their reader paused

**Found by** an independent model tester of the data tools.

| Symptom | Cause | Fix |
|---|---|---|
| A queued `db import` ended after 30 s with an unknown outcome, although the queue allows an hour | reqwest sets `TCP_USER_TIMEOUT` to 30 s, and Linux applies it to a closed window. A node reads no body while an import waits, or builds an index of a dump | The commands do not set it |
| A piped export broke off after a pause of 25 s, although the manual says 60 s | The client port allowed every response 15 s, plus 1 s for each 128 KiB | An export gets 60 s. The minimum rate stays, since the connection holds a buffer |

**Cost.** If a node's machine vanishes during an upload, the command waits for the kernel's retransmissions to end, by default about 15 minutes. Keepalive still ends an idle connection after a minute.

**Twins.** No other code sets that option.

**Tests.** `transfers_outlast_a_peer_that_does_not_read`, which must sleep for 35 s, and `reader_of_an_export_may_pause_for_longer`.
