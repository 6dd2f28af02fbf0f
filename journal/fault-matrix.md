# The fault matrix

## Problem

The failure rule had scenarios for a kill, a pause and the hang of one kind of request. Testers kept finding faults between them: partial ones, slow ones, and one beside a kill.

## Design

`fault-matrix` has 1,116 cells, and a seed selects one.

| Dimension | Values |
|---|---|
| Store | The only bucket; the main bucket beside log stores; one log store; all log stores; the archive |
| Kind | Any request, each method, and the PUTs or GETs of each directory |
| Nodes | One, or all |
| Fault | A delay of 0.13-4 s; errors; a hang; a hang of 10-97%; a hang from 16 KiB on. Each before or after the request's effect |
| Kill | None, or a healthy node in the fault's first 4 s |

Three nodes have 12 databases, of which a third write blobs and a third are cold, and 60 commits a second, open loop. The fault lasts 12 s. Every write through a node without a fault of its own must succeed within 5 s.
If all nodes share the fault in a request that the database needs, that time begins at the fault's end. No healthy node may be fenced, and none may be found slow in a shared fault. The usual checks of the history follow.

A cell draws its delay, share and timing, so one pass finds only some of the failures. CI runs each cell once, and those that had a bug eight more times. A pass takes 6-10 core-minutes of a debug build on a saturated machine.

## Results

| Build | Seeds | Failed |
|---|---|---|
| Before, without the cells of watermarks | 3,156 | 49 |
| With [partial faults](one-failure-rule.md#partial-faults) in the rule | 3,348 | 12 |
| With [slow and impaired successors](bugs/claim-on-an-impaired-node.md) | 1,116 | 2 |
| With the peers' upload of the node's load, and earlier probes of downloads | 5,580 | 3 |
| The last, with more seeds of one faulty node beside a kill | 5,652 | 4, all in the open cells |

No shared fault fenced a node in any of them. The bugs were [partial hangs](bugs/partly-hanging-node.md), [large requests](bugs/hang-of-large-requests.md),
[a log store without reads](bugs/seal-beside-unreadable-bucket.md), and [impaired successors](bugs/claim-on-an-impaired-node.md), of which nine cells are still open.

Seven cells run on real processes, in `faults/matrix.rs`. With a debug build on a saturated machine, the longest operation of each took 0.3-2.0 s.
