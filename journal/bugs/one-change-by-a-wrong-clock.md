# One change by a wrong clock cost other states

An independent model tester found all three, with a node whose wall clock was wrong for a single request. Release 0.5.0 has them too. S3 refuses a clock that is off by over 15 minutes, which bounds the error there.

**A commit by a fast clock made a recovery to a time lose its shard.** `last_commit_at_ms` is a running maximum, so each later base was rejected until the true time had passed it, and the search ended after 32 bases (21 minutes by default).
If that search finds none, a recovery now uses the last base before the time, and names only the databases that have a later change in it, with exit code 4. It cannot vouch for those, since the base's writer may have had a slow clock instead.
Test: `recovery_has_the_other_databases_after_a_commit_by_a_fast_clock`.

**A deletion by a slow clock expired early,** and at once if the error exceeded the retention. It had the node's time, which is compared with the horizon.
It now gets the store's time if the node's is also before the horizon plus the retention. The store's time alone would not do: if that is ahead, each deletion would seem to follow later changes.
An error below the grace period and the horizon's step still shortens the time for an undelete, and so does a clock that was always behind on all nodes. Test: `deletion_by_a_slow_clock_stays_in_the_history`.

## A commit by a fast clock ended the later restores of its database

That lasted as long as the clock's error. By the same maximum, each replay started at the step of that commit, and was refused as ambiguous. Once the log of that step had expired, the error was `STORAGE_ERROR`.

| Option | Verdict |
|---|---|
| Bound a commit's time by the store's | A store whose clock is behind would then put commits too early, and restores would silently have later ones |
| Ignore a jump that the monotonic clock and the store do not confirm | It misses a node that starts with a wrong clock, and misdates the commits after a suspension |
| Find the step by the times of its records, once the wrong commit has expired | The end times of all later steps are the wrong one too, so it must trust other databases' clocks, and cannot tell an expired log from a damaged one |
| Keep a second, raw time in each step and database | It changes the steps and the catalog, and does not say which time is wrong |
| **Log a correction once the node's clock and the store's both precede the last commit** | Chosen. Two clocks outvote one, and a record makes every replay agree |

A `TimeCorrection` lowers `last_commit_at_ms`, and a wrong creation time. It precedes the database's next commit, restore or deletion, or the shard's next snapshot. A restore searches the steps with reversed times from the last one back, so it needs no expired log.
A recovery starts its replay again when it meets one.

- The store's time must be over 5 s earlier, since it is that of the last read. Smaller errors stay ambiguous for as long.
- It is the latest that the node has seen. If the store's clock has run backwards too, as on one machine, both periods have the same times, and those stay ambiguous.
- Only an incarnation whose own clock has shown the commit's time corrects it. At first any did, and a tester rebooted a host of node and store with a clock an hour behind: right times were lowered, and earlier states silently had later commits (`restart-with-slow-clocks`).
  **So it is still open** if the owner restarts or gives the shard away before the correction. That needs the store's latest time as durable state, from its heartbeats' modification times, which was not built.
- The correction has the later of the two times. With the node's alone, a clock that is a little behind would have put correct commits too early.
- The states between the wrong commit and its correction lack that commit, as its time says.

Tests: `database_has_recent_states_after_its_commit_by_a_fast_clock_has_expired`, which was an expected failure, `restores-after-fast-node` and `changes-after-fast-commit`. It costs a commit one comparison.
