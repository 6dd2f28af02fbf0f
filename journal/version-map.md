# One table for the versions of changed pages

## Problem

Each commit makes a version of its database, and readers, snapshots and commits in flight keep older ones. The changed pages of a version were a persistent B-tree (`imbl::OrdMap`).
A commit copied a path for each of its pages, with an atomic increment for each sibling, and the version's end undid them on another core. For one busy database that was
13% of the node's CPU, most of it under the write lock, which limits that database's rate.

## Options

| Option | Verdict |
|---|---|
| A short chain of deltas over the tree, folded every 8 commits | It saves only the paths that commits share, and each read searches the chain. Not built |
| One table, and an undo record that each version keeps for its successor | An old reader would keep every later overwrite, not only the pages of its own version. Not built |
| **One table, where each replaced page belongs to the newest live version that has it** | Chosen. When that version ends, the page passes to the one before, or is freed |

So a page is in memory, and charged, for exactly as long as before. A property test checks that, and each version's content, against plain maps.

- A commit that is refused after its version was built is the newest version and ends first. The table then returns to the previous one, by one scan.
- A snapshot copies the later pages to a new table, so a table never needs to shrink.
- The table has a lock, which the tree had not. A background thread can be descheduled with it, so a flush holds it for 64 page numbers at a time.

## Measurement

`flotilla-load closed-loop --local 1 --concurrency 200 --databases 10 --active 1 --database-size 24KB --max-rows 4`, 8 s of `perf record -e cpu-clock`, once each. Percent of the node's samples:

| | Tree | Table |
|---|---|---|
| Applying a commit's pages | 5.3 | 2.3 |
| Freeing versions | 5.5 | 2.9 |
| Lookups | 2.4 | 2.2 |
| All work under the write lock | 36.2 | 32.6 |

The machine was saturated, and the rates of these runs (5,700 and 5,000 commits a second) follow its other load.
