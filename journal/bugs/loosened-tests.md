# Tests that had been deleted or loosened

Found by an independent model reviewer of the tests' history.

| Test | What had changed | Now |
|---|---|---|
| Two tests of the write budget | `5d54b07` deleted one and weakened the other | Restored with [their remedy](takeover-behind-checkpoints.md) |
| `concurrent-drains` | 12 shards, where it had 24 | Each seed has either size, and CI runs 8 seeds instead of 3 |
| `dominant-database` | Any 4 moves, where it allowed none | Only the shards that share the dominant database's node may move, once each |
| The checker | It accepted the first commits of an unanswered request without the last | That violates `P3Atomicity` |

## The fourth move was a bug

The original test dates from a balancer that left an overloaded node its other shards. Moving those three away lowers the highest load by a quarter, so "no move" is the wrong requirement.
But the limit of four also hid a useless move, in all of 23 seeds: a donor gave two shards to a receiver that lacked one, and the receiver passed one on. A donor now fills a receiver beyond
its share only if no member has more room. All of 200 seeds pass. Leaving the dominant shard out of the donor's mean cost changed nothing, because the load's moving average is still rising at the first move.

## The checker's assumption

A last statement that fails alone, in a request whose response is lost too, would look like a violation. None of 3,000 seeds of `random-faults` has one.
