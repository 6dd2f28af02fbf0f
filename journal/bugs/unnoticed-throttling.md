# A node that had not noticed throttling was drained for its backlog

- **Found by** one seed of `backlog-after-throttling`, in one build. It does not repeat in later ones, so the cause comes from reading, and from a directed scenario.
- **Cause.** A node counts as throttled after three recent refusals, and only then defers its check for slowness. With 30% refusals and about 30 requests, one run in 500 has fewer.
- **Fix.** A node tells its watchers that it is throttled, and they defer their checks too.
- **Test.** `throttling_that_only_the_peers_notice_drains_no_node`. Without the fix it fails in 4 of 4 seeds, with the original's message.
- **Cost.** For 60 s after a watched peer was throttled, a slow node is found in 18 s instead of 1.1 s.
