# `flotilla drain` ignored `--timeout`

**Found by** an independent model tester of the latest fixes, in `8c7e982`.

**How it showed.** During an outage of the store, `--timeout 2s` returned after 15 s.

**Cause.** The response now [follows the moves](drain-during-an-outage.md), but the timeout covered only the wait for the closed port.

**Fix.** It covers both. The node continues its drain after the command has failed, as in 0.3.0.

**Test.** `drain_timeout_includes_the_wait_for_the_response`.
