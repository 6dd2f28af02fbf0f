# `db show` printed a time that could not be restored

Found by an independent model tester of the operator's tools. After a rolling restart from a retention of 0s to 24h, 8 of 16 forks just after that time got `STORAGE_ERROR`, and `verify --history 24h` exited with 4.

**Cause.** A shard's history began at its claim, but the previous owner, which had no history yet, then deleted the inherited log. After a raised retention, the printed time could also precede logs that had expired.

**Fix.** [All nodes follow one retention](../backup-policy.md#following-a-change), and the history begins once they have. The printed time, and that of `verify`, is never before the horizon.

**Twin.** Plain `verify` passed with a damaged step, because it could not tell an expired one from a lost one. It now reads all steps, and leaves only their pages and records to `--history`.

**Tests and cost.** The scenario `changed-backup-options`, and `verify_finds_damage_of_objects_that_only_the_history_needs`. `verify` makes one more read for each snapshot of the retention.
