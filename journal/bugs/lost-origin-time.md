# Open: a moved cluster counts as a copy after the loss of `origin-time`

- **Found by** an independent model tester of the fixes, on MinIO.
- **How it shows.** Nodes refuse to start without the `--adopt` options, and `verify` reports nothing. With them, libSQL's generations return to their range from before the move.
- **Cause.** The [copy time](../bucket-generation.md) is only in that object. Without it the time is 0, which differs from the one to which the log stores and the archive are bound.
- **Not tried.** The main bucket's generation or the archive's timeline could supply the time.
- **Test.** `moved_cluster_starts_without_origin_time`, an expected failure. Its restart before the deletion is the control.
