# A generation exposes a copy of the main bucket

## Problem

A copy of the main bucket has the node records of the original, which name its log buckets. [A node on the copy sealed and deleted there](bugs/copy-deletes-in-log-buckets.md).
And a backup that was [written over a bucket](bugs/backup-over-the-bucket-is-served.md) was served, since it restores each manifest together with its watermark. Both need evidence that a copy cannot carry.

## Design

Nodes advance a counter in the main bucket by compare-and-swap, and only then record it where a copy does not reach: in the key of a marker, and in the log buckets. So the true main bucket is never behind, and a crash between the two writes is harmless.

| Rule | What happens without it |
|---|---|
| A log bucket that is ahead marks a copy | A restored or equally named bucket mixes its logs with later ones |
| So does another name | A copy of a stopped cluster is not behind |
| With unsealed logs, a starting node waits for the next generation, for at most 3 s | A copy that starts within a second is not behind yet |
| A copy with new log stores seals by reads, and marks the old buckets read-only | It fences the original, and deletes its blobs |
| Buckets without a generation are bound only if they have no unknown or growing log, and never if all are dropped | A rehearsed upgrade takes the buckets of the running 0.5.0 |
| The registry is read again between the generation and its swap | A second node on the copy sees the first one's generations, and takes the copy for the original |
| A running node that finds a later generation stops using the buckets | A paused original resumes beside the copy that has adopted them |

The simulator catches a mutation of each of the first four, and of the marker.

## Options

| Option | Verdict |
|---|---|
| The main bucket's name in `identity` | A copy at another endpoint can have the same name, and `identity` must never change |
| The heartbeats as the counter | They are written without a condition, so a late one goes backwards, and the true bucket would be refused |
| A challenge that running nodes answer | No periodic writes, but an original that ran after the copy and was then killed leaves no trace |
| A check in each bucket before its first write | More states in every sealer. A main bucket does not change beneath a process, so one check at its start decides for all |
| Treat the original's buckets as abandoned | The copy loses the last commits and all blobs, although it can read them |
| Seal by reads whenever a bucket is read-only | A node that starts with the old options at the same time would have a live log there, which no seal fences. So only the logs that were listed before the check are sealed that way |
| Keep each log's last batch as the evidence | Free, but deleted rows would stay in an idle log for ever |
| List later segments or packs, as 0.4.2 did | 86,400 keys a day for each busy node, and it missed revocations |

## Wrong guesses

The first version let `--adopt-log-stores` take buckets that the node did not even name, and its test for a running original ended after 1.5 s, before the second renewal. In 5 of 16 seeds of `copy-beside-running-original`, the copy took them from a running cluster.

## Cost

A cluster makes one PUT a second to the main bucket and to each log bucket, about $22 a month at the prices in the manual, and each other node one GET every 2 s. Without log buckets, there are two PUTs and a deletion a second while any node commits, and none while all are idle.
With log stores, a start beside running nodes takes up to 1 s longer, and the first after a crash of all nodes 3 s. A change of all log stores after a full stop leaves garbage in the old ones.

## Modification times

A copy with the original's name, while the original has not run since, has the same content as the original behind another endpoint. So has a backup that was put back. Only the store's `Last-Modified` differs, which no S3 request can set.

| Option | Verdict |
|---|---|
| Compare an object's time with the node's clock at its write | A retry, a pause or a wrong clock looks like a copy, so it needs a margin of minutes |
| Compare the ages of `generation` in the main and the log buckets | No stored state, but it misses a copy within seconds of the stop |
| Also require another endpoint | A backup that is put back would keep its archive, which it must not continue anyway |
| **Read the time back, store it, and compare exactly** | Chosen |

`origin` is never rewritten, so it exposes every full copy. A tool that skips unchanged objects leaves it alone, so each marker also has the time of its generation. That fails only for a backup from between those two writes.
A starting node stores the evidence as the *copy time*, which then counts as a part of the bucket's name, and shifts [libSQL's generations](libsql-frame-numbers.md#an-older-copy-of-the-bucket). A missing object, or a store without the header, is no evidence.

It costs a cluster one more GET a second, or three with log buckets. A tool that rewrites objects in place, say to change their encryption, makes the next start need `--adopt-log-stores` or `--adopt-archive`.

## What cannot be told apart

- A copy with the original's name and modification times, such as a snapshot of the store's disks, while the original has not run since. With the same log stores, it takes them, and the original is then refused. With new ones, it deletes nothing, but seals the logs of killed nodes.
  Every response to it equals that to the original, so `namesake_with_equal_times_writes_nothing_to_the_log_buckets_of_a_stopped_original` is expected to fail.
- A copy of an idle 0.5.0 cluster that names the same log stores equals its upgrade after a kill, since an idle node of that release writes nothing there.
