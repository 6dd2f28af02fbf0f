# A continued recovery lacked both a fork and its source

- **Found by** an independent model tester of the operator's tools.
- **How it showed.** A recovery was interrupted while the nodes still ran. Twelve databases were forked and deleted, and after the second attempt five existed under neither name, with exit code 0.
- **Cause.** It kept the first attempt's shards and printed its time, but omitted only the deletions after the second attempt's.
- **Fix.** A continued recovery of the latest state replays every shard again, and keeps only the copied packs. Passing on the first time would have lost all later changes of some shards, and could not show which forks they have.
- **Test.** `continued-recovery`.
- **Cost.** A second replay of at most a snapshot period for each finished shard.
