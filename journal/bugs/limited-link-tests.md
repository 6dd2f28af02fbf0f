# Tests on limited links

## The problem

`0542d15` passed every test, and yet failed thousands of commits on links of a few times its demand. On loopback bytes are free,
and the simulator's degraded nodes uploaded 1.1 MB/s into databases that keep only eight payloads.

## The load generator

`faults` adds no probes and never waits for balance, because `takeover` did both and so never saw one recovery run into the next.
One node of `0542d15` on a link of 32 MB/s failed 4,907 of 134,714 commits in 90 s, and uploaded 1.39 segment bytes per payload byte.

## The simulator

It has a second workload, on databases that grow. A fifth of the standard load already takes 30-60 s and 2-6 GB for a seed, so only the
scenario with one node has the whole load.

The kill, the rolling restart and the shared download limit failed at once, as on real processes. The single node did not:

| Attempt, on the pacing of `0542d15` | Failed commits | Segments |
|---|---|---|
| 32 MB/s for 90 s | 0 | 6.1 MB/s |
| 80% inserts | 0 | 5.8 MB/s |
| With the set-up's backlog, for up to 300 s | 0 | 6.3 MB/s |
| Links down to 24 MB/s | 0 | 6.1 MB/s |
| **A send buffer of 4 MiB**, three seeds | 3,205-5,828 | 11.7-13.6 MB/s |

The wrong guess was that the workload was too light. The simulated link took a chunk only when the last had passed, and dropped a cancelled
upload at once. A socket accepts megabytes ahead, which starts the hedge timer early, and sends them after a cancellation too.
So the simulator was kinder than any kernel. The older degradation scenarios still have links without this buffer.

With 80% inserts, the one seed of the kill that was tried passed. The scenarios with one event therefore use 40%.
