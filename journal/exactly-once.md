# Exactly-once requests

## Problem

No stock client retries, so a takeover is invisible only if the forwarding node repeats the request on the
successor. It must then get the original response if the first attempt committed. But a Hrana pipeline can
commit several times and goes on producing results after its last commit.

## Options

None but the last was built; they were compared by reasoning.

| Option | Why not |
|---|---|
| A record per SQLite commit, tagged with the request id | The successor learns that a prefix of the request ran, but not its results, and cannot finish the rest |
| Log the response in a later record | A second round trip, or a window in which the commit is durable and the response is not |
| Keep responses in a hidden table of the database | It shows in `sqlite_schema`, exports and size limits, and dirties more pages |
| **One record per request, with the response inside** | Chosen |

The engine keeps a request's commits in an overlay, holds the write lock to the end of the request, and
publishes once. That also made planned moves simple: a request whose shard has stopped has published
nothing, so it is sent to the next owner and no move waits for it.

## Why a request cannot run twice

| Danger | Rule |
|---|---|
| The first attempt is delayed and reaches a later owner | A request names the shard's epoch, and runs in no other. An epoch ends only by a seal or a release, which settles every attempt in it |
| Two attempts reach the same owner at once | Attempts with one key run one at a time, and each looks for the receipt first |
| An attempt arrives after a later one has reported a failure | The owner remembers the latest attempt of each repeated request, and refuses earlier ones |
| The receipt is dropped too early | No clock is used. Each request carries its sender's lowest open id; a receipt goes when that passes it, or when the sender is no longer live |
| A sealed sender repeats a request whose receipt is gone | A repetition without a receipt runs only after a GET shows its sender live |

So receipts exist only for requests in flight, and a manifest usually has none. A fixed retention of 30 s
would have held about 180 MB at 15,000 commits a second.

`Idempotency-Key` uses the same receipts, but no client reports its progress, so those expire by time: see
`receipt-files.md`. A request that changes a stream and commits nothing keeps its response in memory instead, since a
stream does not outlive its owner. Without that, a reset connection turned its repetition into `BATON_REUSED`.

## What failed

- Expiry by the wall clock alone ran a keyed request twice after a clock step. An age now counts only as far
  as the monotonic clock shows it too.
- The liveness check was first skipped when the sender was the new owner itself. The simulator ran a write
  twice on a frozen node.
- One slow request holds back its sender's lowest open id, and large responses piled up behind it. A sender
  now releases a large receipt explicitly.
