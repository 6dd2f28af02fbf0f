# Open bugs and untried leads

The README describes each open bug. A test with "known issue" in its expected panic, a strict `xfail`, or a name that starts with "expected failure" asserts the right result, and fails CI once that holds.

| Bug | What was tried, and the test |
|---|---|
| The serverless client after a network error | [stock-client-errors.md](stock-client-errors.md), [serverless-session-after-refusal.md](serverless-session-after-refusal.md) |
| Django, Go, and Python's large integers | [stock-client-errors.md](stock-client-errors.md) |
| SQLAlchemy's pool, and Python's scripts in an aborted transaction | [failed-commit-before-close.md](failed-commit-before-close.md), [script-after-failed-commit.md](script-after-failed-commit.md) |
| `DROP TABLE` and older orphans | [foreign-key-default.md](foreign-key-default.md), [deferred-key-identity.md](deferred-key-identity.md) |
| Deleted batches; an outdated manifest | [deleted-end-of-log.md](deleted-end-of-log.md), [outdated-manifest.md](outdated-manifest.md) |
| Keyed requests after an upgrade; a late duplicate | [page-hash-collision.md](page-hash-collision.md), [late-duplicate-of-a-keyed-read.md](late-duplicate-of-a-keyed-read.md) |
| Files that cannot be imported | [unrestorable-exports.md](unrestorable-exports.md), [stale-indexes-in-imports.md](stale-indexes-in-imports.md) |
| A temporary full-text table under `query_only` | [pending-rows-of-temporary-tables.md](pending-rows-of-temporary-tables.md) |
| Late takeovers; nearly full links | [late-confirmation-of-hangs.md](late-confirmation-of-hangs.md), [hedges-on-a-full-link.md](hedges-on-a-full-link.md) |
| The sum of the memory limits; the burst pool | [sum-of-memory-limits.md](sum-of-memory-limits.md), [renewed-memory-penalty.md](renewed-memory-penalty.md) |
| Delayed refusals; WebSockets | [delayed-refusals-and-drains.md](delayed-refusals-and-drains.md), [websocket-commit-behind-waiting-requests.md](websocket-commit-behind-waiting-requests.md) |
| `ALTER COLUMN` beside full-text tables; an import at the limit on connections; bursts of transactions | [alter-column-scans-full-text.md](alter-column-scans-full-text.md), [import-at-connection-limit.md](import-at-connection-limit.md), [burst-of-transactions.md](burst-of-transactions.md) |
| An issuer's clock; timing | [revocation-and-issuer-clock.md](revocation-and-issuer-clock.md), [statement-cache-timing.md](statement-cache-timing.md) |

One commit in a million once failed outside a kill, on three nodes with links of 60 MB/s. Its cause is unknown, and it has not been reproduced.

If the first upgraded node has a wrong admin token, it encrypts the secret under that one. A node cannot know the token of the earlier release, so the changelog's first step requires the same token.

## Leads

Independent model testers noted these, mostly from the code. None has been shown to break a promise in a repeated run with a control.

**Storage and cluster**

- **Likeliest:** on links that stand for 35 MB/s and a saturated machine, a node gave away all its shards and took none back for 150 s, through a restart and throttling, and thousands of commits were refused.
- Once, an even partition directly after a stall of the store's reads fenced all four nodes. Requests do resume 1-2 s late after a stall that ends with closed connections, also in 0.3.0,
  probably because `run_hedged` sleeps after each stale error.
- A drain discards an idle shard whose manifest is damaged, although it has the shard in memory. A live node could also rewrite its own damaged node record.
- An owner overwrites any manifest with a lower version, which matters after a restore in place beside a forgotten node. The sealer trusts one GET of each slot.
- A node that has given away its shards may need over 5 s to take over from its only peer. One that restarts while it is cut from a peer got no shard for 2 minutes in 3 of 64 runs.
- Continuous revocations on one shard could starve the deletion of packs. An entry node of 0.3.0 asks for no snapshot after a revocation.
- A node with only the old admin token that restarts last in a rotation removes the new token's copy of the secret. A `cluster` object that is restored to its first version gets a new secret.
  Heartbeats that stall for 2 s pass for stopped nodes in the checks of the secrets.
- Not tried: a stalled or full cache disk, hanging checkpoints beside 0.3.0, a reset beside a damaged receipt file, the expiry of receipts, a cloud store, TLS under faults, and the files in `deploy/` other than HAProxy's.

**Resources**

- An evicted write keeps its write lock for up to 30 s, and `db cancel` probably misses it. A memory penalty can outlast its 20 s if other violations recur.
- Under memory pressure, a forwarded body over 2 MiB is sent again for 60 s instead of getting 429. A killed entry node may hold transfer slots for 300 s.
- `silent-nodes.lua` cannot tell a full node from a frozen one over TLS. A Kubernetes Service still uses a node that reaches the store but no peer.
- In an outage of the store, a rate-limited request, `cancel` and an invalid baton wait for the request timeout.

**SQL and clients**

- `ALTER COLUMN`'s guard ignores a full-text table whose content query fails, and a trigger that indexes only `typeof`. Rebuilding a parent with another key affinity may make an older orphan count as new.
- After a drop of a parent, each `RELEASE` scans the deferred keys. A `REGEXP` near its limit on case folding compiles for 2 s without a progress check.
- Go sends a script of over 20 MB as unconditional batches. Rust's `Transaction::commit()` succeeds without a request if its baton is null. Django's `executemany` outside `atomic()` is unconditional.
- Not tried: the Go client itself, the Rust client under faults, and WebSocket cursors under faults.

**Commands**

- `export --store` may give up after one large, late change, and ends at a transient error of its first request. It accepts a well-formed listing that omits keys.
- A down section that deletes by a pattern under an unlisted heading still runs. An index on an added column with `TEXT DEFAULT TRUE` of SQLite 3.40 is refused.
- A stored generated column whose name is not UTF-8 is not compared with its expression. Some dumps use `writable_schema` without need.
