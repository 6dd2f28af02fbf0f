# A stalled cache disk stopped a node's databases

Found by an independent model tester of clients' histories. Reads and writes of one node's cache file blocked. Most of its databases committed nothing for the whole run of 100 s, and it stayed healthy and logged nothing.

**Cause.** SQL jobs and the background threads called the disk directly, without a timeout.

**Fix.** A read that the kernel's cache can answer is still direct, with `RWF_NOWAIT`. Every other call runs on one of 16 threads, and its caller waits for 1 s. From a timeout until that call returns,
all such calls fail at once. The node then behaves as with a failed disk, and logs it.

**Twins.** Not covered: a disk that is slow but answers within 1 s, and the opening of `--cache-dir` at a start. [The files of transfers](stalled-disk-beside-a-dump.md) were fixed later.

**Test.** `calls_fail_from_a_timeout_until_the_stalled_call_returns`, and the tester's script on real nodes.

**Cost.** Each write of a block, and each read that misses the kernel's cache, takes a copy and two thread switches. So does every read on a file system without `RWF_NOWAIT`. That was not measured.
