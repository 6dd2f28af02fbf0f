# A write that was repeated with its key never committed on a busy node

**Found by** an independent model tester of the [interruption of abandoned requests](abandoned-slow-queries.md), which caused it. No release had it.

**How it showed.** A write needed 3 s of a core, and over 20 s of real time. Its client repeated it after each timeout of 5 s. It had not committed after 100 s.

**Cause.** Each attempt was discarded `--statement-timeout` after its own client had left, although the next attempt was waiting for its receipt.

**Fix.** At the end of that time, the engine asks whether another attempt has waited for the key since the previous check. If so, the write gets the same time again.
A waiter that has left still counts once, so a client's pause between attempts does not discard the work.

**Twins.** The repetition of a forwarded request waits for its key in the same way, and counts too. A keyed request inside a transaction ends with the
transaction's timeout, which no repetition extends. A read has no receipt, so its repetition always ran again.

**Tests.** `abandoned_write_continues_while_a_repetition_waits`, `waiter_is_reported_until_one_check_after_it_has_left`.

**Cost.** A write can run for up to twice `--statement-timeout` after its last repetition has left.
