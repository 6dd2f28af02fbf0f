# A watermark exposes an outdated manifest

## Problem

If someone put an earlier version of a manifest back, nodes served it whenever no pack or log record showed the later one: a database vanished, and a revoked token worked again.
The [earlier check](bugs/outdated-manifest.md) hid sequence numbers in pack ids, and made each cold start list all packs and read all logs. It missed snapshots without pages and markers that a
compaction had replaced, could refuse a valid manifest, and made a cold start take 11 s on a store that throttles listings.

## Options

| Option | Verdict |
|---|---|
| An empty marker pack for each snapshot, and a listing after each claim | Keeps the 197 lines and their dependence on the log's layout. A listing in the background comes after the first answers |
| An immutable object for each epoch | Shows no later snapshot, and can never be deleted: 1,024 objects for each restart |
| **A second small object for each shard, with the manifest's version** | Chosen. One GET decides, whatever the manifest or the log contain |

The owner raises the watermark after the manifest's swap, and before it serves, frees log records or deletes packs. So a crash between the two writes leaves a watermark that is too low,
which is harmless, and never one that is too high. The write is a compare-and-swap, since a stalled duplicate could otherwise lower it. A grant carries the version, so a move does not wait for the GET.

## Cost

One PUT for each snapshot and claim, and one store round trip in each claim. A cold start no longer lists anything: `large-cold-start-with-throttled-listings` now passes.

A backup that is copied over a whole bucket restores the watermarks too, so nodes serve the backup's state. The earlier check refused that while newer objects remained. [A generation](bucket-generation.md) now exposes it.
A manifest that was already outdated when its bucket was upgraded has no watermark, and only `verify` can show it.

## A write that depended on a read lease

An owner replaces its damaged manifest after confirming that it is not sealed, and a read lease satisfied that confirmation. In `snapshot-under-expired-lease`, a paused owner with a stopped clock overwrote
its successor's missing manifest on 4 of 4 seeds. It now reads its node record.

The scenario `slow-drain-with-damaged-manifest` failed on 1 of 40 seeds, before and after: the replacement took five round trips of 600 ms, and the drain ended first. It now reuses the read that found the damage, and takes three.
