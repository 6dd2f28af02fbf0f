# `damaged_log_batch_is_an_error` failed by chance

**Found by** repeating the tests on a busy machine: it failed in 2 of about 70 runs, because the node served all 1,000 rows.

**Cause.** The test was wrong. It inverted the byte at 200,000 modulo each batch's size, which depends on timing. That byte can be in the summary, without which the records are intact.
Both logs named only one damaged slot, whose records a later batch can repeat.

**Fix.** The test inverts each batch's last byte, which belongs to its records. Its assertions are unchanged, and an independent model tester judged it as strict.
