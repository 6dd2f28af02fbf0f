# A node whose load was far above its link's rate was fenced

- **Found by** an independent model tester, with equal links of 500 kB/s.
- **How it showed.** `load-far-above-link-rate` has links of 250-1,000 kB/s, and 32-256 clients of one node. A node was fenced in 18 of 24 seeds, mostly within 2 s of the load's start.
- **Causes.** A burst stops all responses at once, as a cut does, while the idle peers' probes succeed. A log that had stalled for 2.4 s trusted no probe, although a batch of 512 KiB takes eight times as long.
  And the log could stall for good: an upload was cancelled after 1 s if its entries were durable, also when only that upload could open the window of slots.
- **Fix.** Halfway to a verdict, the peers must upload twice what the node has in flight, unless its log is prompt. On equal links the node's first probe returns meanwhile. A late probe explains a stall of 16 times its latency.
  No upload is cancelled while the window is closed.
- **Test.** `load_far_above_the_rate_of_equal_links_fences_no_node`.
- **Cost.** The verdict on a cut takes one or two more round trips under load, and on slow links the time of those bytes, at most 16 MiB. A node with a much slower link than its peers can still be fenced by a burst.
