# Compaction apart from snapshots

## Problem

A snapshot merged layers before it freed memory. On a successor those layers were not cached, so freeing memory waited for downloads,
and the delay made the next merges larger. Merges also grew to half of all layer bytes.

## Options

| Option | Verdict |
|---|---|
| No merges | Reads need ever more indexes, and the store keeps every overwritten page |
| Merge inside a snapshot, but only cached layers | No further PUT. But a node without a working cache disk would never compact, and a required merge of a 2 GB database would hold the shard's memory for a minute. Not built |
| **A task of its own, whose result the next snapshot publishes** | Chosen. The manifest keeps one writer. A result replaces a run of layers only if that run is still there, so the two need no lock |

## First policy

Optional merges got a fifth of the flushed bytes, and wait for 512 KiB of that, because a pack for each snapshot would cost 0.007
store writes per commit, of 0.25. They are ordered by layers removed per byte, so small databases come first.

A share alone cannot bound a region's layers: rewriting each flushed byte once already costs 100%. So two limits are unconditional,
16 layers (it was 8) and twice the region's pages, or four times for a small one. A database that is updated at random for hours therefore
exceeds the share. Four times for all regions failed the test that the store holds under four times the live rows.

On three nodes in the first 120 s at 80% inserts, layers took 0.78 bytes per payload byte, and 0.9-1.1 later. Release 0.2.0 took about 1.5.
The share was not varied.

## A debt with a guaranteed rate

With more data than cache, that policy collapsed. Each foreground download delayed the merges' downloads, so layers grew, and each miss needed more downloads:
37 layers and 6,500 GETs a second after 35 minutes of 250 updates a second. Even a cached database grew to 6.6 times its size, since merges got only what the pace left,
and a shard published nothing until all of its merges had ended.

- The output of the due merges is a debt, which raises the pace. Merges have their own traffic class, and read whole layers past the cache.
- Each batch of 8 MiB is published by a manifest with the old checkpoint. A snapshot instead would add a layer to every region of a busy database for each region that it merges.
  A small last batch waits for the next snapshot, which saves two PUTs.
- A database whose due merges would free twice its size plus 256 MiB waits for them. Charging the write budget instead would cause more snapshots, and so more layers. What a claim inherits does not count.
- Packs are rewritten by the shard's total garbage, not by each pack's own, since most sparse packs are about to be freed by merges.
- A small database that was evicted is fetched whole again. Before, only its first load was, and later misses took a round trip for each index and block.
- The disk cache allocates 4 KiB instead of 16 KiB. With its old free list, that scattered a block over up to eight writes, each a hand-off to another thread. It now allocates the best-fitting run.

### When to merge a small database

The simulator's `aged-load`, seed 1: 500 databases of 100 KB and one of 40 MB, 30 snapshot periods. Layers are those of small databases in the manifests. GETs include those of merges.

| Policy | Mean layers | p99 | GETs per commit | Bytes uploaded per payload byte | Peak stored over live bytes |
|---|---|---|---|---|---|
| Only the unconditional limits | 8.7 | 17 | 3.84 | 3.97 | 2.50 |
| At 4 layers | 2.3 | 4 | 1.65 | 5.24 | 1.64 |
| **At 3 layers; with the oldest once the others have a third of its pages** | 1.9 | 3 | 1.53 | 5.91 | 1.69 |
| The same, once they have as many | 2.2 | 3 | 1.75 | 6.57 | 2.02 |
| To one layer after each flush | 1.4 | 3 | 1.38 | 7.63 | 1.68 |

The chosen policy is the cheapest that keeps a first read within three GETs. It costs half as many bytes again as the limits alone, which the standard load cannot afford: that is at 3.17 of its 3.2, and reads nothing
from the store. So these merges are paid for by the misses that they save. Each byte that a full cache fetches in several requests earns one byte. Idle databases get the old allowance, lowered to a sixth, and active cached ones nothing.
In `nearly-full-link`, which is the standard load for 90 s without idle databases, layer uploads fell from 6.17 to 5.01 MB/s.
One real node with 341 shards and a link of 60 MB/s uploaded 3.09 bytes per payload byte in ten minutes of the standard load (one run, on a saturated machine).

Merging at the miss, from the bytes just fetched, was not built. By calculation it needs the same GETs in total (2.0-2.3 a commit to a small database), more of them with a client waiting, and a PUT for each merge.

### The aged hour

`flotilla-load aged --local 1`, once each, on a saturated machine. The new node had the debug profile, and neither the catalog nor the allocator of runs. Counts are from the node's metrics.

| | Before, minutes 10-15 | 25-30 | After, minutes 10-20 | 50-60 |
|---|---|---|---|---|
| GETs of packs per commit | 12.1 | 32.6 | 2.65 | 2.57 |
| CPU per commit | 5.8 ms | 9.2 ms | 4.9 ms | 5.7 ms |
| Loads of a small database with over 3 GETs | | | 0.5% | 0.8% |

No commit to a small database failed. The run was ended after 13 minutes of its final check, so it has no verified result, and hid the following.

### A queue that never shrank

The next hour, of a release build with the catalog, verified 1,112,635 commits without a violation, and stored at most 1.17 times the data. But from about minute 17 the large database served a quarter of its 250 updates a second,
and 692,596 of them timed out. A build with cheaper lookups lasted 38 minutes, and then did the same.

Each queued write made its dry run on arrival. Once any delay had made the queue a few seconds long, its pages were evicted before its turn, so the writes missed one after another, and the queue stayed at the clients' timeout.
Now only the first 32 writes of a queue have a dry run.

| | Dry run on arrival | At the front |
|---|---|---|
| Commits a second of `aged`, of 500, in the 80 s after the node was paused for 7 s | 285-340 | 676, then 490-513 |
| The simulator's `queue-of-cold-updates`: 1,500 updates at once | 7.8 s | 2.9-3.7 s |

With that change, a run of 12 minutes held 497-504 commits a second in each minute. A whole hour then verified 1,805,231 commits, none of which failed. It ran once, on a saturated machine, with `--history-retention 1m`:

| | Minutes 10-20 | 50-60 |
|---|---|---|
| Commit p99 | 52 ms | 44 ms |
| GETs per commit | 1.69 | 1.71 |
| CPU per commit | 1.45 ms | 1.21 ms |
| Loads of a small database with over 3 GETs | 0.36% | 0.76% |
| Stored over live bytes, with that history | 2.02 | 2.23 |

The final checks of these hours took 950-1,050 s, at 120 GETs a second: [the scan of the large database](page-cache.md#a-scan-of-scattered-pages) fetched one page at a time.

### Deletions

5,000 databases of 100 KB, idle for 150 s, of which 90% are deleted at `--history-retention 1m`: layers fell from 574 to 54 MB within 180 s with 1,024 shards, and from 580 to 55 MB with 25 shards, where the databases were in the catalog. With zeroed free space they fell from 388 to 39 MB in 174 s.

### A deadlock

In the first version, the policy with only the limits reached 28 layers. A merge awaited one download while its stream of other downloads, which it did not poll meanwhile, held the pacer's turn. All merges of the node
stopped for good. Each download is now a task.

### A deletion after a stop

One of 1,500 seeds of `catalog-under-faults` lost pages. A drain stopped a shard, which cancelled a snapshot whose manifest was in flight. A compaction that had waited for that snapshot then deleted every pack that
the *previous* manifest lacked. A stopped shard now deletes nothing (`stop-during-manifest-write`).

## The backlog's pages

A record counted only the growth of its database's changed pages. Pages that were overwritten during a snapshot stayed charged after
it, but counted for nothing, so no snapshot came to free them (`update-during-snapshot`). Each database now has its own count, which
follows every change of its latest version.

One of 100,000 seeds (2002988) then showed another holder: a request that waited for the budget still referred to a shard that had moved,
and so kept that shard's charges. A move now frees the shard's contents itself.

## Idle shards after a claim

`collection_keeps_stored_bytes_flat` failed once, with 9.3 MB stored for 2 MB of rows, and then hung in 25 of 60 simultaneous runs. My first guess was a compaction that
died with its owner, since only a snapshot started one. A claim now starts one too, but 23 of 60 still hung. Those held exactly one merged pack after the database's deletion.
A paced upload of the previous owner had evidently ended after the new owner's sweep, and sweeps counted snapshots, of which an idle shard has none. With a second sweep
30 maintenances after a claim, 60 of 60 passed. The state with 9.3 MB did not recur, so either cause or both may explain it.
[uncompacted-idle-shards.md](bugs/uncompacted-idle-shards.md) has what was found later.
