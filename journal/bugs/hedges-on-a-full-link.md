# Repeated uploads took the spare rate of a full link

Found with the simulator. On links of 1.3 times the demand, seeds of `faults-on-limited-links` failed commits for over 48 s after an overload. Which seeds did changed with each change of timing.
`a6cfc90` had made that rarer by scaling the cost of an idle shard. `faults-with-default-base-load` is the scenario from before that change.

## Cause and fix

The busiest node completed only 5.3 MB/s on its link of 6.8 MB/s. Hedges of packs and blobs took another 0.8-1.0 MB/s, which was about all of its spare rate. A pack that shares a full link takes longer than
the hedge's limit of 10-16 s, and a socket buffer sends its bytes even after the cancellation. While writes wait for checkpoints, a large upload is now overdue only after one log latency for each 32 KiB, and at most 30 s.

With three nodes and the default cost, 2 of 6 runs of seeds 7, 13 and 18 had failed before. All 10 seeds below 48 that have three nodes and such links then passed.

## Still open

Seed 30 has since been [fixed](../placement.md#saturation). The rest of this section describes the time before.

Seed 30 has six nodes, and fails in both scenarios. Two causes remain:

- Placement counts requests, within a tolerance. Two nodes uploaded 6.3 MB/s before the outage, and another 3.3. Counting bytes was not built: one import would look like a second of a node's load, and move shards.
- During a rolling restart the busiest node can find itself slow, and its shards then overload the others. Ignoring delays for 60 s after a drain, as after a takeover, would hide a slow node after every restart.

A third effect makes both worse: after an import, the budget takes a database's next write for an equally large one, so it waits longer than other small writes.

Three nodes fail too, and which seeds do changes with any change of timing. In `faults-with-default-base-load`, seeds 5 and 7 failed in an incomplete run of 0.4.0, and 5, 13 and 30 of the first 48 at `9cb5a32`.
That build's [probes of downloads](hanging-downloads.md) had added a PUT and five GETs to each probe, which a full link makes all the time. They now run only while a download is late.
Seed 13, which CI runs, then passed again, but the 48 seeds were not repeated, so that may be chance.

## Tests and cost

`upload_on_a_full_link_is_hedged_only_after_its_time_in_the_queue`, and the seeds in `testing/simulator/tests/scenarios/limited_links.rs`. `six_nodes_on_nearly_full_links_recover_in_time` and
`databases_with_large_commits_spread_over_the_nodes` are expected to fail. An upload that is really lost on a full link is repeated after up to 30 s. That limit was [lowered later](lost-pack-on-a-slow-store.md).

## Timeouts after an overload

After twice the load for 10 s, all five of CI's seeds with links of 1.3 times the demand had timeouts: 24-994 commits, of which the last began up to 8 s after the overload.
Writes wait for the budget for up to 30 s, so a client with a timeout of 10 s sees no refusal. Refusing them sooner was not tried. `overload_of_nearly_full_links_times_out_no_commit` is expected to fail.
