# Balancing paused for two minutes after any member's saturation

- **Found by** two fault tests on a saturated machine. The cause was read from their logs and the code.
- **How it showed.** Three idle nodes kept 14, 10 and 8 shards for 120 s after stalls of their store. Under a light load, a restarted node stayed at about 193 of 1,024 shards for 90 s.
- **Cause.** For 120 s after a member's link was saturated, a node with its share of the load asks for no shards, since it may have given relief. Without load, every node had its share. An overload of the processor started that time too.
- **Fix.** No load is no share. An overload no longer counts, since [a node that has given relief for it](../measured-capacity.md) already takes only what it has the capacity for.
- **Test.** `idle_member_asks_for_its_share_after_a_saturation`. The second change has only the acceptance test, which met it in one of two runs.
