# Piped transfers blocked each other, or timed out

Found by an independent model tester of the operator's tools.

**How it showed.** Of four `db export - | db import -` pipelines through one node, three failed after 64 s. And an import from a producer of under 17 KB/s failed with "no bytes for 60 s".

**Cause.** The exports held all four slots while they waited for the imports behind them. The reverse could happen too. The command also sent nothing until it had read 1 MiB.

**Fix.** Exports leave one slot, and an import takes its slot only once its input has begun. So a running import always has a running producer. The command sends what it has read.

**Tests.** `more_pipelines_than_transfer_slots_do_not_block_each_other` and `bytes_of_a_slow_producer_are_sent_as_they_arrive`. Both failed before.

**Cost.** A node runs two of the admin's exports at a time instead of four. Where pipelines of the admin and of tokens mix, an export can still end because its import waits 60 s for a slot.

**A second tester** showed that the first version left out the exports with tokens, and that three slow pipelines of the admin shared one import slot. `exports_leave_a_slot_to_the_imports_that_read_them` failed before.
