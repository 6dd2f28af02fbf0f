# A panic would have ended the nodes in turn

**Found by** an independent model review of the design. No input is known to cause one.

**Cause and fix.** Nothing told a successor what had ended its predecessor. The failing node now reports that, and the database or shard is [quarantined](../quarantine.md).

**Tests.** `crates/flotilla/tests/client_port/aborts.rs` injects a panic or a stack overflow into a statement, the client port, a replay and a snapshot. One node ends in each case, and the other databases work.
`database_whose_owners_are_killed_in_turn_is_not_quarantined` kills three owners during a statement.
