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

Optional merges get a fifth of the flushed bytes, and wait for 512 KiB of that, because a pack for each snapshot would cost 0.007
store writes per commit, of 0.25. They are ordered by layers removed per byte, so small databases come first.

A share alone cannot bound a region's layers: rewriting each flushed byte once already costs 100%. So two limits are unconditional,
16 layers (it was 8) and twice the region's pages, or four times for a small one. A database that is updated at random for hours therefore
exceeds the share. Four times for all regions failed the test that the store holds under four times the live rows.

On three nodes in the first 120 s at 80% inserts, layers took 0.78 bytes per payload byte, and 0.9-1.1 later. Release 0.2.0 took about 1.5.
The share was not varied.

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
