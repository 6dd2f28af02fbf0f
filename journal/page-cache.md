# Page cache

## Problem

A node's disk is only a cache, so after a takeover, a move or a restart every page comes from the store, at
5-10 ms a request. A takeover on 3 nodes gives each survivor 1,000 cold, active databases at once. SQLite reads
pages synchronously, one after another.

## Design

| Part | Choice | Why |
|---|---|---|
| Unit | 256 KiB blocks of a layer; pages are compressed singly | A block's transfer takes a third of a round trip |
| Memory | Decoded pages (5/8 of `--memory-cache`), indexes (1/8), recent blocks (1/4) | A page's key is its layer's position, since [a hash is no identity](bugs/page-hash-collision.md) |
| Disk | One file of 16 KiB slots, never synced, truncated at start | One descriptor for any number of databases. Every read is checked against the manifest's hashes |
| First request | Waits as a task for the whole database (up to 4 MB), or for the first block of each layer of region 0 | One round trip and no thread |
| A miss | Also fetches the indexes of its region, 8 more blocks if the previous block is cached, and 2 blocks for each request that waits for the database | A point query stays cheap, a scan streams, and a hot database loads in parallel |
| After a claim | Databases with a commit in the last 60 s are prefetched, 2 s later, four at a time | |

## What was tried

All figures are from `flotilla-load takeover --local 3` with a kill, with the store, the generator and all nodes
in one 8-core Firecracker VM, which the load alone keeps 70% busy. "1 MB" is the run with 2,000 active databases of
1 MB for each node and three of 1 GB. The VMs differ by up to a factor of 2, so small differences mean nothing.
Each step has several changes, because a run takes four minutes; the profiles attribute the gains.

| Step | Standard | 1 MB | Peak memory |
|---|---|---|---|
| A miss blocks a SQL thread; fetches write to the disk first; all is prefetched at once | 7.6 s | 18.1, 8.3 s | 6.5 GB |
| First requests wait as tasks; read-ahead by queue length; 60 s prefetch window | 2.7 s | 8.7, 7.1 s | 2.0-2.4 GB |
| Disk writes behind the read; prefetch delayed by 2 s | 1.84, 1.82, 1.35 s | 3.2, 2.5 s | 2.0-2.9 GB |
| The same with 16 cache files and 3 writers (not kept) | 1.46, 1.63, 1.90 s | 5.2, 4.7 s (a slower VM) | 2.0-2.7 GB |
| At most 160 blocks between fetch and execution; faster detection | 1.47 s | 1.95, 1.54 s | 2.0 GB |

**Threads.** The first guess was the burst of store connections. The profile showed otherwise: 51% of all CPU time
was the kernel zeroing fresh pages, 35% of it in SQL threads. Each blocked request had its own thread, and each
thread faulted in its own allocator heap in 2 MB pages. In these VMs, memory that the guest has never touched costs
about 5 ms per MB, and recycled memory 0.8 ms. So the cost of a takeover is mostly the fresh memory that it touches.
With the wait moved before SQLite, that share fell to 15%.

**The cache file.** Next, 10% was page allocation inside `pwrite` and 3% was spinning on the file's lock. ext4
serializes buffered writes to one file, so all background threads waited in turn, and with them every store request.
Now a fetched block serves reads from memory and one writer copies it to the disk. A block that leaves memory first
is not written (`flotilla_cache_skipped_writes_total`) and is fetched again if needed. Prefetches wait for their
write, so they run at the disk's speed. Striping over 16 files removed the lock, but spent the same CPU time
sooner, in competition with the first commits. It was a ten-line experiment and was never committed.

The recent blocks were a scan-resistant cache at first. When full, such a cache keeps new entries in a small
probation queue, which would evict a block before its first read. They are now first in, first out.

**Unlimited first loads.** Fetches outran SQL execution, blocks were evicted unread, and the requests blocked threads
again: 20% of the CPU time in the 1 MB run. A load now keeps its permits until its request has run, or for 100 ms.

**Hot databases.** The busiest database takes 480 commits a second, grows to hundreds of MB, and its updates hit
random rows. Its writers are serial, so each miss costs the whole queue a round trip. A fixed read-ahead of 2 MB on
every miss is the likely cause of pauses of 1.0-1.5 s in a rolling restart, and wastes 8 MB on a point query. Fetching the 8 MB region
on every miss was rejected for the same waste. The queue length tells the two cases apart without any state.

**The prefetch window** was 600 s. That covered three times the active set, and it made `cold-query` measure warm
databases (p99 14 ms, against 22 ms when they are cold).

Not built: fetching single pages for first requests. It would move a twentieth of the bytes in the 1 MB run, but needs
five to eight dependent round trips, each with a blocked thread.

## A scan of a database larger than the cache

A database above half of the disk cache was never loaded in the background, since it would evict itself. A scan then had only the read-ahead within one layer, which starts again at one block in each region.
It now gets a window ahead of its last miss, once six misses in a row were at most a region apart. Random reads rarely look like that, and load nothing. The window is 1/64 of the disk cache,
because a full cache evicts a block that nothing has read after 3% of its size.

One scan of 4.35 GB through an empty cache, on a link of 200 MB/s, which needs 21.4 s for its 4.27 GB. Once each, on a saturated machine; no run downloaded more than 4.29 GB.

| | `--disk-cache` | Time |
|---|---|---|
| Before | 8 GiB | 105.8 s |
| With the window | 8 GiB | 37.2 s |
| With the window, in descending order | 1 GiB | 36.5 s |
| Loaded whole | 16 GiB | 29.0 s |

Those runs hid that the download and the scan took turns: the window moved only at a miss, and each round waited for its last request. On a machine of 8 slower cores, 4 GB took 46.7 s for a download of 15 s.
A scan's entry into its next region now moves the window too, and up to four rounds overlap. A scan of 1 GB with `--disk-cache 2GiB`, whose download needs 3.7 s, fell from 9.0, 9.4 and 7.6 s to 4.8 and 6.8 s on a busy machine.
On eight quiet cores, 4 GB then took 17.4 s, of which its 3.0 GB on the link need 15 s (`flotilla-load scans --cold`, once).

## A scan of scattered pages

An update takes its overflow pages from the free list, and a split its leaf, so an aged table is in no order of the file. The scan of the aged load's 400 MB database made 120 GETs a second, one after another, for 16 minutes.

| Option | Verdict |
|---|---|
| Load the whole database | It exceeds the cache. One that fits is loaded already |
| Merges that sort pages by their keys | A page's region follows from its number. Not built |
| **Read ahead in the B-tree** | Chosen. Misses of adjacent children of an interior page fetch up to 128 further ones, with their overflow pages if the transaction reads any |

The first window restarted at one leaf after cached ones and in each interior page, and the simulator's `scan-of-scattered-pages` then exceeded its 10 s. Each page still costs a block of 32 KiB.
The final check of 12 minutes of the aged load now takes 256 s, where an earlier one was stopped after 11 minutes. That is still far above the download, and was not profiled.
A scan through an index gets the index's leaves in advance, but not its rows.

## Bugs found

- A range that starts past the end of a truncated object gets status 416, which was retried forever. It is now an
  error that names the object. Fetching whole databases exposed it.
- Reading the queue length through an `Arc<Node>` in each snapshot made a cycle through the engine's open
  transactions. The simulator's check that a killed process frees its state found it in half of all seeds.
