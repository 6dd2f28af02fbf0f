# An export from a paused node never ended

**Found by** an independent model tester of the data tools, from the code.

**Cause.** A transfer has no timeout in the command, since it may wait an hour for its turn. The kernel of a paused node answers keepalives, so a scheduled backup hung without an error.

**Fix.** While `db export` gets no data, it probes the node every 15 s, and fails if a probe gets no answer in 30 s.

**Twins.** An import and a fork waited in the same way. They now probe too, and exit with code 3, since they may still take effect when the node resumes. A load balancer
may send the probe to another node, and must close the session itself, as `haproxy.cfg` does.

**Test.** `transfers_through_a_paused_node_fail`, which waits 45 s.

**A full accept queue.** An independent model tester of the latest fixes filled the paused node's queue, so the probe failed at its timeout on connecting, which counted as an answer.
Now any timeout counts. `export_from_a_node_with_a_full_accept_queue_fails` failed before.
