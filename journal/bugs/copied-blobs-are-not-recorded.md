# A second change of the log stores never reported its end

- **Found by** an independent model tester of the operator's tools.
- **How it showed.** After the stores of a first change were deleted, as its message allows, the message of a second change never came.
- **Cause.** Nothing stored that a log's blobs had been copied, so each start listed the retired buckets again, and needed a quorum of them.
- **Fix.** An empty object beside the copies records it, and is deleted with them.
- **Test.** `start-after-copied-blobs`.
