# A node ignored its own archive endpoint after a slow start

An independent model tester of the backup fixes changed the archive's endpoint, and paused the archive for 4 s during a later start. The node used the stored, retired endpoint until its next restart, and archived nothing. 0.5.0 did not have this bug.

The check of `--archive` has a timeout of 2 s, after which the node dropped its own URL for that of `backup-policy`.

The node now keeps its own URL, and logs the one in use. The archiver repeats the whole check before its first write, so an empty bucket at another endpoint still does not become the archive. It costs one GET at the start.

The test is `node_that_starts_without_a_response_uses_its_own_endpoint_unless_that_is_empty`.
