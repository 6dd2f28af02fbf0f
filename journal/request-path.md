# The request path: its roofline, and the order of its redesign

**Problem.** A profile of 0.4.2 on a contended machine showed no hot spot. A saturated core took 491 µs for a commit and 288 µs for a read. A commit made
182 allocations and 87 lock acquisitions, and copied 283 KB.

**Roofline.** From that profile. Each part ran alone, and the minimal server has hyper, in-memory SQLite and group commit, but no authentication or checkpoints.

| µs of one core | Commit | Read |
|---|---|---|
| HTTP, JSON, SQLite, compression and the token's HMAC, summed | 69 | 61 |
| The minimal server, saturated | 101 | 99 |
| Flotilla 0.4.2, saturated | 491 | 288 |

JSON has under 3% of the profile, so parsing once is a simplification and not the gain. Routing, admission, the executors and the allocator have 26-34%.

| Step | State |
|---|---|
| What the entry node knows travels as typed `SqlOptions`, and no body is edited for its client | Done |
| The output gate takes one `ReleaseCondition`, and the rules for repetitions one `StreamEffect`, in place of six flags | Done. It changes no work, so it was not timed |
| A transaction's snapshot is confirmed once | Done: see [interactive-transactions.md](interactive-transactions.md) |
| A typed pipeline from the entry node, so that a WebSocket request is not encoded and parsed again | Open. It needs a binary form between nodes, and result ranges in the reply |
| One database handle for each request. `ShardVolume::check_access` still finds the database by name for each statement | Open. It should be the handle that the catalog loads |
