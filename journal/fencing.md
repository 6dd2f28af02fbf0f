# Fencing and ownership

## Problem

A node can be paused for minutes and wake up believing that it owns 10,000 databases. It must then
acknowledge nothing, answer no read, and delete nothing that its successor needs. The only arbiter is the
store's conditional write, and a request may land long after its sender has died.

## What prior work taught

These come from the public bug reports that the design notes collected.

| System | What happened | Rule here |
|---|---|---|
| SlateDB (352, 1622) | Garbage collection removed the fence, and the old writer acknowledged again | Seals and node records are never deleted |
| SlateDB (PR 1682) | A slow successor put its fence into a slot that was already collected | Freeze the node record first, which stops the owner's deletions; seal from its `first_slot` |
| Icechunk (2099) | A retried conditional PUT collided with itself | Library retries are off; every rejection is settled by a read; every CAS body is unique |
| celld (193, 173) | A frozen owner's open sockets blocked takeover; a restart trusted local state | Takeover never talks to the old owner; a restart is a new incarnation with an empty cache |
| MinIO (21603), Garage | Conditions were ignored, or raced | A probe with racing writers at start |

A single fence object is enough when one upload is in flight. With many in flight the owner could skip
over it, so the owner is bound to a window of 64 slots and the successor writes 64 seals in a row.

## Choices that differ from the starting design

They were made by reasoning before any code ran; only the write counts were measured afterwards.

| Question | Starting design | Chosen | Why |
|---|---|---|---|
| Shards | 4,096 | 1,024 | On 3 nodes, 4,096 shards cost 68 snapshot writes a second of the 42 that the request target leaves. With 1,024, all writes beside the log measured 0.017 per commit. Placement is balanced explicitly, so 25 shards per node on 40 nodes are enough |
| Members | A list in `cluster`, by CAS | The keys under `heartbeats/` | No contended object at start. The key also marks a sealed log as uncollected, and a zombie that writes it again gets collected again |
| Manifests | Created by the first claim | All created before `cluster` | The first version read a missing manifest as a new, empty shard, which breaks invariant 7 |
| Layers | One object per database | One pack per shard and snapshot | 2,000 active databases would be 50 writes a second. The price is the relocation of layers out of packs that are under a third live |
| Cancelling a move | Force a newer manifest, then resume | Never resume | A shard that has stopped is released or its node seals itself, so a CAS with an unknown outcome cannot matter |
| Placement hash | Stable node names | Incarnation ids | The cache is wiped at start, so a stable name keeps nothing warm |
| Database checksum | One rolling checksum | A hash of each resulting page | Diffs are replayed lazily, without base pages, and a rolling checksum needs the old page |

## Reads

A read must not come from a replaced owner. The options were a lease, which trusts a clock that stops in
a paused virtual machine, and a store request per read. The default is the request; `--read-lease` is
the switch. Two things make the request cheap:

- A successful upload of a slot that was first sent after the read began is also a proof, since a complete
  seal would have prevented it. A read takes the earlier of that and a GET. A *retry* of an older slot is
  no proof: its own bytes may have been there before the seal.
- Reads use the newest durable version. With the latest version, a read of a busy database would wait for
  an unrelated commit, even under a lease.

Starting the GET before the query instead of after it moved read p99 from 1.16 to 1.14 times the floor;
`commit-path.md` has the runs, and `docs/performance.md` the figure with a lease.

## Wrong guesses

- "A checksum makes the cache safe." A cache disk that loses a write returns an older, valid layer index.
  The simulator lost commits this way; a manifest now has each index's hash.
- "A node that repeats a request on itself needs no liveness check, since its commit cannot become
  durable if it is sealed." It can, while the node is only frozen. See `bugs-found-by-simulation.md`.
