# Audit of changes to fault tests

A test that is changed after a failure can hide a bug. So every change to an existing fault test, simulator
scenario, acceptance check or test store setting up to `54cdb5e` was reviewed by someone other than its
author. The verdicts come from reading the diffs and the product code; no test was run. Changes made before
a file's first commit are visible only where the journal records them.

No change was found to hide a product bug. The checker's rules have not changed since `d4c7423`.

## Less strict than before

| Commit | Change | Verdict | What would restore it |
|---|---|---|---|
| `4a5757f`, before the first commit | A monotonic clock jumps by 65 s at most | The old test was wrong: a key expires when both clocks show 5 minutes, and `f8ef155` fixed the bug with one wrong clock. But the cap also applies to forwarded requests and fencing, which must not depend on any clock. No test expires a key. The guarantee of 5 minutes does not state that one clock must be right | Long jumps in seeds without wall clock faults; a test of expiry; the condition in the guarantees |
| `4a5757f`, before the first commit | Without a cache, the short request timeout is 10 s, not 1 s. The final read-back uses default settings | The old test was wrong: dozens of sequential 40 ms reads exceed 1 s. Default settings already fix the final read-back, so the first change is wider than that failure needs. A request timeout during a page fetch is now rare | 1 s without a cache during the faults, and a longer timeout for the recovery check |
| `0fc53c4` | The harness restarts a node that exits with `cannot open the store` | The old test was wrong: that exit is documented for an unreachable store. But every error of `open_cluster` has that prefix, including a false result of the conditional write probe and a missing `cluster` object, and no store fault has to be active | Accept only connection errors and timeouts, after a store fault |
| `ef714da` | A test of six kinds of damaged object replaces the test of layers | Wider, but it dropped the assertion that an undamaged database on the same node still commits. The acceptance check damages all layers, so it does not cover that. The assertion that the client's error names the layer is now only in the acceptance check | A second, undamaged database in the layer test |
| `763b8f0` | Old owners are also cut from their peers. A request to one counts as a fencing check even if it has no answer and no effect | The faults are stricter, and no violation is accepted. But the count of fencing checks no longer shows that an old owner answered or committed, and held store requests are no longer tested with reachable peers | Count those requests separately; run both variants |

## What was restored

All but one half of one item, without a change to the product.

| Item | Now | Result |
|---|---|---|
| Clock jumps | Seeds without wall clock faults and read leases also draw monotonic jumps of 65 s to 37 hours. The guarantees state the condition on the clocks | 2,000 seeds pass, 76 of them with such a jump |
| Key expiry | The scenario `key-expiry` reaches `IDEMPOTENCY_LIMIT`, repeats a key after 299 s with one wrong clock or a new owner, and requires expiry 300 s later | 24 seeds pass |
| Request timeout | 1 s without a cache too. A running node's settings are immutable, and a restart would weaken the recovery check, so the simulated platform extends that one timer to 10 s for the check | The same 2,000 seeds |
| Undamaged database | After each kind of damage to layers, a second database on the node and shard commits and is intact. The client's error must name a layer | Passes |
| Old owners | Requests without a result or an effect have their own count. Store requests are held with and without reachable peers | Two runs pass, with 78 and 84 fencing checks, and 119 and 99 such requests |
| Restart by the harness | Only if a store fault applied to that node after its process started. Each restart is printed with its cause | Four runs of 70 s pass, with 6 restarts |

**Not restored:** the harness still accepts any cause after `cannot open the store`. A version that accepted
only connection errors and timeouts failed:

```sh
flotilla-faults --seed 2 --rate 30 --databases 8 --faults kill,kill-all,store-outage --max-fault-duration 8s
```

`check_connection` makes 8 attempts whatever the error is, so a starting node exits after 2.8 s of status
503 `SlowDown`, which is one form of the injected outage. All 6 restarts above had that cause. No data is at
risk. The stricter rule needs either a node that retries status 5xx until a timeout, or a decision that
this exit is correct.

## As strict, or stricter

| Commit | Change | Verdict |
|---|---|---|
| `98b6919` | The test of abandoned requests queues 3 inserts, not 20 `BEGIN`s | Stricter: one abandoned write fails it, and a killed forwarder is added. Both kinds wait in `Engine::admit` |
| `52c3f1e` | The fence test isolates its victim and stops the load; the gap test stalls 40 uploads in a row | The old tests passed with their rule broken. The fence test dropped its queued reads, which the scenario `paused-owner` covers |
| `0523538` | The load has no blocking limit per node, and tries the next node after a connection error | The old client was wrong: its semaphore delayed the `COMMIT` that its other requests waited for. A request that was sent is still never repeated |
| `1476dcd` | `OUTCOME_UNKNOWN` in a statement's result is no definite failure | The old check contradicted the documented API and the Rust checker. Such a write must still be atomic and run at most once |
| `69ece18` | The log must name a damaged object, where the log or the response sufficed | Stricter |
| `3bfe634` | `segment-during-stall` waits 20 ms before it intercepts uploads | The old script could hold its own write's first upload. The assertions are the same, and it must still catch `advance-first-slot-early` |
| `3bfe634`, `e891d30` | Longer faults, a slower store (with a cache only), more preemption, a wider range of payloads | Stricter |
| `852c04f` | The short client timeout is 50 ms or 2 s, not 2 s or 20 s, and applies only during the faults. Status 500 and leaks fail a run | Stricter. Recovery still has 45 s |
| `192b07a` | Imports are also read from the bucket without a node; moves by load are drawn | Stricter |
| `49cfcb7` | The test store's timer compensates for wake-up latency | No response precedes its configured latency. Responses are about 0.3 ms earlier, so older latency figures are not comparable |
| `988bf52`, `ef714da` | A higher descriptor limit; at least 4 concurrent tests, not 2 | No assertion or timeout changed |

The other commits to these directories add tests, rename or refactor.

`ce3342e` then made the harness fail a run if a starting node's error accuses the store's semantics or content.

## Second review

By a model that wrote none of these changes, from their diffs and the current code.

| Commit | Change | Verdict |
|---|---|---|
| `0a83bb2` | Long clock jumps; 1 s timeouts without a cache | As strict as the documented guarantees allow. The timer is extended only after the last fault, and the 45 s limit stays. It is recognized by an extra nanosecond, which is fragile, but a miss would fail the check and not pass it |
| `8f8f948` | `key-expiry` | Stricter. It also lowered the required seeds with a long jump from 10 to 1, without saying so. That bound was one commit old, and measures coverage only |
| `19a9895` | An undamaged database beside damaged layers | Restores both assertions, for all three kinds of damage |
| `d93086e` | Unanswered requests counted separately; both hold faults | Stricter: P4 now fails if no old owner's request had a result or an effect |
| `0523538` | The load tries the next node | As strict. Only an error from connecting leads to another node, and any later one is an unknown outcome. A node that refuses connections still fails the health check of the recovery |
| `a7c2f0d`, `ce3342e` | Conditions on the restart by the harness | Stricter than `0fc53c4`, but **looser than no restart**: they list forbidden messages, so any new one passed |
| `dce101b`, `7e439a3` | A distributed store places segments by hash | Latency, stalls, consistency and faults are unchanged, and one process behaves as before. It is **more favourable to takeovers on several machines**, whose reads now use every store process's link, and less so to uploads, which are forwarded. The standard conditions limit no total bandwidth, so it stays. Fleet figures from before it are not comparable |
| `189e432` | The load generator's final check repeats a query after `SQLITE_NOMEM` or `STATEMENT_TIMEOUT` | As strict about data: every row is still compared, and a lasting failure is a violation. It no longer shows that such errors occurred, since the repeats are not counted |

A starting node now waits for the store, so the restart is removed, and any exit fails a run. The command above passes
with `--duration 150s`, in which starting nodes logged 18 waits.

The review found three more gaps, which are older than these changes:

| Gap | Now |
|---|---|
| The random schedule accepted any exit code after SIGTERM, so a drain that timed out passed | It requires status 0. 16 drains under other faults pass |
| On real processes, `STORAGE_ERROR` was an ordinary refusal, so an object that was collected too early passed if a later read succeeded. Only the simulator refused status 500 | A violation in the checker and in the acceptance check |
| The checker accepts a prefix of the commits of one unanswered request | Left: a statement may have failed alone. The acceptance check does require both rows of a pipeline |

## Third review

By a model that wrote none of these changes, from the diff of `e5c4305..d7cab69`. No existing simulator scenario or process
test has a weaker assertion, a longer timeout or fewer seeds. The test store's latency, stalls and faults are unchanged.

| Commit | Change | Verdict |
|---|---|---|
| `068d88d` | The cold scenarios cache the bystanders' databases first | **An easier workload.** It is right for the bystanders, whose own first accesses had counted as the effect of the burst. The cold databases are still uncached, but their fetches no longer compete with the bystanders', in `cold-query` too. So earlier figures of both scenarios are not comparable, and the difference is no gain of the product. Neither now measures the workload after a restart with empty caches. `layer_fetches_per_cold_access` is stricter, since the bystanders no longer inflate it. With `--nodes`, nothing is cached first |
| `5fa80cf` | The node, the generator and the test store size their descriptor tables at start-up | As strict. The node does so in production too. The stalls of the generator and the store were not part of the standard conditions, and the floor falls with them. Part of the measured gain belongs to those two, so a comparison of nodes across this commit needs one build of both |
| `a7d6687` | The mock of a refusing store refuses one method, not all; errors have two classes | Stricter: it adds refused writes and deletions, and checks the class of each error |
| `622aa69` | The test of a paced upload no longer checks a condition | As strict: a paced upload cannot have one any more |
| `8e08eab` | Any exit, failed drain or storage error fails a fault run | Stricter |
| `228124d` | The final check counts its repeated queries | Restores what `189e432` had hidden |
| `aa39ef3` | `growing_queue_is_refused` shares its loop with a new test | As strict: the same refusal within the same 200 requests |

## Fourth review

By a model that wrote none of these changes, from the diff of `2b617d1..3b7b7d7`. `damage.rs` is as strict: its assertions and timeouts are unchanged, and any
successful read still fails it. The new 1 s delay (a store stall is 300 ms) precedes the key listing, so late uploads are damaged too. The `start_shedding`
extraction and the `try_count_requests` rename keep every assertion. Three tests are new; none covers a `ReserveMove` reply that arrives after its timeout.

## Fifth review

By a model that wrote none of these changes, from the diff of `47d07a4..0116fe4`. Removed unit tests of replaced controllers
were matched to their successors by name, and only some were compared line by line.

| Change | Verdict |
|---|---|
| The engine's tests check a refusal's code without its HTTP status | Looser: no test had the status of most such codes. `refusals_have_their_documented_status` restores it |
| `verify` and the fixture test ran only on a bucket of format version 1 | Looser until `a49d091` added version 2 |
| `dominant-database` allows 4 moves in its first 20 s, not 0 | **Looser.** The new balancer moves the other shards off the busy node. The 60 s without a move remain |
| `concurrent-drains` is removed | **No successor.** Receivers no longer limit concurrent moves, and the link's download window bounds their reads |
| `distant-node` requires a p99 under 20 ms, where it required that no shard moves | The opposite behaviour, which the target for a degraded node demands |
| The mutation `acknowledge-out-of-order` must fail the read-back, where it had to lose a commit | As strict: recovery now reports a gap as damage. The scenario still refuses any answer behind a gap |
| The mutation `inherit-all-sections` is removed with its mechanism | Four mutations of the hand-over replace it |
| The tests of refused long arguments, of unconfirmed pinned reads, of padded base64 and of a dump without its last semicolon | The promised behaviour changed, and the new tests assert it |
| `hedging.rs` waits 1.5 s instead of for a fourth attempt | The same limits, and one more |
| `slow-sealer` and `busy-sealer` hold all requests for `log/`, not only listings | As strict: a seal no longer waits for its listing |

## Four tests restored

By a model that wrote none of the loosening commits. The restorations have not been reviewed by another.

| Loosened by | Now |
|---|---|
| `debbe14`, `95dff8d` | Requests sent after the fence was found count as ordinary checks again. An old owner may rightly answer nothing, which had left 2 of 9 runs without a check, so a new fault pauses a node with writes in flight. Losing the store's responses was tried first, and gave only one check. A separate promise requires that a replaced node which reaches no peer and no store is still the old incarnation, and answers no read |
| `cc3b213` | Reverted: there is no extra time for nodes that shed |
| `e509c5f` | `concurrent-drains` again allows a receiver four shards at once, and keeps the limit on each shard's fetches |
| `d55ab97`, `360a309` | The sleeps and the retry loop are gone. The tests' tolerance of 15% was wider than the balancer's 6%, so a cluster counted as started while moves were due. `Cluster::start` now waits for shard counts at which an idle cluster plans no move. Without the sleeps, `transfers_survive_the_death_of_the_owner` failed once. It looks up an owner after a kill, so it now waits for those counts too |
