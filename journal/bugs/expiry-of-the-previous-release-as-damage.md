# What release 0.5.0 had expired counted as damage

An independent model tester of the upgrade found both cases. Release 0.5.0 stored no horizon, so the policy of an upgraded cluster does not show what has expired.

**A recovery to an expired time** exited with 4, wrote a cluster without the databases, and advised `repair --reset-shard`. It failed as a whole only if every shard failed, and an idle shard never does.
It now fails with the start of a shard whose bases and chunks all follow the time. A lost base leaves its chunks, so that remains damage of one shard. The cost is two listings for each shard without a base before the time.
The test is `recovery_refuses_a_time_that_has_expired_without_a_horizon`.

**`verify --history`** named expired segments as missing if the cluster had no retention or a longer one. It now reports a segment only if that retired after the first step that needs its log; a step that needs an earlier one still lacks a record.
The earliest start time of the manifests was no sufficient bound, since 0.5.0 expired the logs up to 1/64 of its retention ahead of them. So in a shard with expired steps that the policy would still keep,
the records of the oldest 1/64 of the history are not checked. Storing a horizon at the upgrade was rejected, since a horizon permits deletions. The test is `verify_accepts_segments_that_have_expired_without_a_horizon`.
