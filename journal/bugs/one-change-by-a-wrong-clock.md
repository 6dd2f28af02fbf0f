# One change by a wrong clock cost other states

An independent model tester found all three, with a node whose wall clock was wrong for a single request. Release 0.5.0 has them too. S3 refuses a clock that is off by over 15 minutes, which bounds the error there.

**A commit by a fast clock made a recovery to a time lose its shard.** `last_commit_at_ms` is a running maximum, so each later base was rejected until the true time had passed it, and the search ended after 32 bases (21 minutes by default).
If that search finds none, a recovery now uses the last base before the time, and names only the databases that have a later change in it, with exit code 4. It cannot vouch for those, since the base's writer may have had a slow clock instead.
Test: `recovery_has_the_other_databases_after_a_commit_by_a_fast_clock`.

**A deletion by a slow clock expired early,** and at once if the error exceeded the retention. It had the node's time, which is compared with the horizon.
It now gets the store's time if the node's is also before the horizon plus the retention. The store's time alone would not do: if that is ahead, each deletion would seem to follow later changes.
An error below the grace period and the horizon's step still shortens the time for an undelete, and so does a clock that was always behind on all nodes. Test: `deletion_by_a_slow_clock_stays_in_the_history`.

## Open: a commit by a fast clock ends the later restores of its database

That lasts as long as the clock's error. By the same maximum, each replay starts at the step of that commit, and is refused as ambiguous. Once the log of that step has expired, the error is `STORAGE_ERROR`.

| Option | Verdict |
|---|---|
| Bound a commit's time by the store's | A store whose clock is behind would then put commits too early, and restores would silently have later ones |
| Ignore a jump that the monotonic clock and the store do not confirm | It misses a node that starts with a wrong clock, and misdates the commits after a suspension |
| Find the step by the times of its records, once the wrong commit has expired | The end times of all later steps are the wrong one too, so it must trust other databases' clocks, and cannot tell an expired log from a damaged one |
| Keep a second, raw time in each step and database | It changes the steps and the catalog, and does not say which time is wrong |
| Log a correction once the node's clock and the store's both precede the last commit | Built in `96832df1`, and removed |

That record lowered `last_commit_at_ms`, and restores and recoveries then ignored the earlier times. Two independent model testers made it lower *right* times, after which earlier states silently had later commits:

- A host of node and store rebooted with a clock an hour behind (`restart-with-slow-clocks`). `d9b4f17e` then corrected only times that the incarnation's own clock had shown.
- The store's time is that of its last response. After 23 s without the main bucket, one step back of the node's clock sufficed. So did a store that is always a minute behind (`slow-commit-beside-slow-store`).

Until another commit follows, a state lacks the wrong commit, as its time says, and seemingly also a restore after it, which gets a later time. That and a refusal are the smaller harm, so no clock overrules a recorded time. A next attempt needs evidence that the node's clock has jumped *forward*, from its monotonic clock.

The expected failures are `database_has_recent_states_after_its_commit_by_a_fast_clock_has_expired` and the two tests after it.

## Open: a fast store clock hides the reversal

An independent model tester set the clocks of the node and the store 600 s ahead for one commit. A fork at a later time then had 1 row of 4, without an error, in 3 of 3 runs. Release 0.5.0 does the same, and a recovery refuses.
By reading, `is_clock_behind` takes the store's last time as proof that the next commit's clock is slow, and records no reversal. Recording every reversal would turn that into a refusal. It was not tried, and has no test yet.
