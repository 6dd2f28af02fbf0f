# A watcher noticed a restart up to 100 ms late

- **Found by** `busy_sealer_leaves_the_next_log_to_another_watcher`, which failed in a third of its seeds once a node's start took 20 ms longer.
- **Cause.** After 300 ms of silence a check runs, and that read the pings' result only every 100 ms. One watcher then learned of the new incarnation at once, and the other later.
- **Fix.** A ping that confirms the failure wakes the check.
- **Test.** That one, unchanged. 200 of 200 seeds pass.
- **Cost.** None.
