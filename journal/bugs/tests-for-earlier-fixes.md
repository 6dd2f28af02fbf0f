# Fixes that had no test

A model's review of the history listed eight. Each test below failed with its fix reverted.

| Commit | Test |
|---|---|
| `87fc0ee` | `stopped_shard_starts_no_snapshot` |
| `9b02487` | `percentile_recovers_soon_after_an_outage`, which that commit had extended |
| `ab2a7b2`, `bde9979` | `moves_relieve_a_node_whose_write_budget_is_full`, for each alone |
| `a64e2a2` | `outage_after_an_impairment_fences_no_node`, on 5 of its 20 seeds |
| `82445ad` | `memory_pressure_discards_only_large_responses` |
| `63376e7` | `throttled_node_does_not_count_as_slow` |
| `94559f2` | `haproxy: nodes that all answer their checks late keep their requests`. Its other half, no pause between accepts at `--max-refusal-delay 0s`, changes only a speed, and has no test |

CI now also runs the two tests at full scale, which took 28 s and 304 s. The second runs beside the tests of the clients.
