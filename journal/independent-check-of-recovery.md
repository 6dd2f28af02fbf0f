# An independent check of dry runs, compaction, shared fetches and standbys

A model that wrote none of these mechanisms read their code, and then tested them. Only wrong answers, lost data, crashes,
hangs and unbounded growth counted. All runs used debug builds on a shared machine, so none measures speed.

## Findings

| Finding | Evidence | Fix |
|---|---|---|
| Dry runs shared their database's memory account | Beside eight of them, a 24 MB insert under a limit of 32 MiB failed with `SQLITE_NOMEM` | Each has a `Database` of its own, on a separate budget of 128 MiB |
| A dry run counted as a running statement, and as an open transaction, which a move waits for | `cancel` found one statement while no request ran | The same |
| A dry run continued after its request had ended | A query that is endless only on the older state kept its thread and its snapshot | It is cancelled when its request stops waiting |
| Above a lost layer nothing was merged | 100 layers after 99 writes | A merge takes the layers that are newer than the unreadable one |
| A region number from a corrupt manifest overflowed in a merge | 13 of 300 seeds panicked. Without overflow checks it would drop the layers' pages (inferred) | Compaction skips regions beyond the database, and unsorted layers. The first rule alone left 8 of 300 |
| In a rolling upgrade, each update of an older standby logged an error | 500 lines with 24 databases | One warning for each member: 3 lines. It has no automated test, which would need the older binary |

## The simulator

| Scenario | Seeds | Failed | With a merge | With a dry run |
|---|---|---|---|---|
| `random-faults`, before the fixes | 1,000 | 0 | 354 | 447 |
| `random-faults` | 15,000 | 0 | 5,351 | 6,773 |
| `merges-under-faults` | 1,000 | 0 | 924 | 803 |
| `corrupt-layer-references` | 2,000 | 0 | 1,518 | |

`random-faults` merges about 40 KB in a seed that has merges. `merges-under-faults` merges 1.7 MB, and had 2,507 `VACUUM`s and
2,635 deletions of ranges. Two temporary defects showed that both detect a wrong merge. A run stops at about 20 failures.

| Defect | `random-faults` | `merges-under-faults` |
|---|---|---|
| The base of a diff is not read | 23 of 35 seeds failed | 25 of 29 |
| A merged layer is placed first | 20 of 274 | 19 of 30 |

## Processes

Three nodes served 42 writers on 24 databases, with inserts, updates, deletions of ranges and `VACUUM`. One fork at a time was created,
checked and deleted. Each transaction checked a checksum of its table and its writer's counter. Requests went only to nodes that
were not being stopped, and none was retried. Each run ended with a kill of all nodes, a check through a node with an empty cache,
and `flotilla verify`. **No request failed, and no check.**

| Events | Options | Requests | Longest request |
|---|---|---|---|
| Rolling upgrade from 0.2.0, twice | `--snapshot-period 8s` | 32,496; 34,024 | 1.4 s; 0.6 s |
| The same, once | Defaults | 63,016 | 1.6 s |
| 5 kills and 4 drains | 16 shards, `--snapshot-period 500ms` | 32,048 | 1.1 s |
| The same | Also `--disk-cache 0 --memory-cache 1MiB` | 33,087 | 15.5 s |
| The same | 64 shards, `--max-backlog 8MiB` | 35,179 | 1.0 s |
| The same | `--max-backlog 2MiB` on two nodes, and the default on the third | 40,600 | 1.9 s |

The second upgrade and the third row had the fixes of dry runs. The batcher and the backlog's page counts were read, and ran in all of these, but got no
test of their own.

## Review of changed tests

The acceptance test was read, not run.

| Change | Verdict |
|---|---|
| The acceptance test's fencing checks | As strict as before `debbe14`, with one more fault and one more promise |
| Its wait for slow nodes | An exact reversal of `cc3b213` |
| `concurrent-drains` | The original limit of four shards, with 12 shards where the original had 24. It counts shards whose pages are fetched. No test here checks the limit of eight concurrent replays |
| Waiting for balance | The retry loop and the sleeps are gone, and the start requires more. `transfers_survive_the_death_of_the_owner` also requires 6% instead of 15% after each kill |
| `hedging.rs`, the weight floor, the limit on waiting commits | As strict, with the new constants |
| The batcher's test of a queue on the link | It allows a share of repeats where the old one allowed none, as the design now does |
| `a_failed_fetch_leaves_no_entry` was removed, although fetches are still shared | `merges-above-damage` now requires a read to succeed after a failed fetch and a restoration |
| `a_busy_database_continues_after_a_takeover_by_a_node_at_its_limit` was removed | The behaviour changed: a node at its own limit still claims, but the claimed databases wait for its snapshots like its others |
