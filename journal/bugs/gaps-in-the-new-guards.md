# Eight gaps in the guards that followed 0.5.0

**Found by** two independent model testers of those fixes, before a release.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 15,000 heads with 62,000 spaces and a revoked token took 1,811 MiB, and other tenants got 429. 0.5.0 has it | The parsed head lacks its whitespace, and no budget counts a pull's body | The bytes that were read measure the head. A body without SQL keeps its connection in the pool | `connections_outside_the_budgets_hold_bounded_memory` |
| Unfinished TLS messages held 94 KB for each connection | TLS buffered them while the connection counted as idle | The pool counts an idle connection that has read input | `idle_connections_that_buffer_input_are_evicted` |
| 128 closed cursors of transactions stopped all streaming | Nothing evicted closed cursors | They are aborted by the rule that closes open ones | `closed_cursors_of_transactions_leave_room_for_another_database` |
| A drain beside 3,000 open transactions took 15 s, not 3.3 s | Each shard held one of 32 permits for 0.9 s | A shard's 1.5 s start with its first permit, and a late last attempt has 200 ms | `drain-beside-open-transactions` |
| `db cancel` missed queued dumps | Their age began after the queue | It begins at their arrival | `cancellation_ends_a_queued_dump` |
| `http://a.DOMAIN:x@b.DOMAIN/` selected `a` | Any text after a colon counted as a port | A port has only digits | `text_after_a_colon_must_be_a_port` |
| With `//` in its path, an absolute target lost to `Host`. 0.5.0 has it | The normalization dropped the authority | It replaces only the path | `normalized_path_keeps_its_host` |
| Under Deno, a serverless query in a transaction did not stream | The client's probe counted as a second statement, so the request was redirected to a key | The probe is ignored | `query_with_a_probe_inside_a_transaction_is_not_redirected` |

The first test sent its 8,000 heads in one burst, and once saw a peak of 731 MB with the fix, against 1,371 MB without it. It now sends them within 2 s.
The likely cause, which was not confirmed, is that an evicted connection frees its buffers only when its task runs. So a burst can exceed the pool's 128 MiB for a moment.

## Three more, in these fixes

A third independent model tester found them.

- **A head in two parts aborted a draining or fenced node.** The new measure of a head read the pool's task-local count, outside of which hyper shuts down. The socket now counts the plaintext that hyper has read.
  Test: `head_that_ends_during_a_drain_is_answered`.
- With TLS, that measure included a whole record of the body, so the pool cut valid uploads. The same change corrects it.
- Fragments that arrived with the handshake's last message were not counted. The first wait for a request now starts with the handshake's input beyond 8 KiB.

The last two have only the tester's scripts, and no test.
