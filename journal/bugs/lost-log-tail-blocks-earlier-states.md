# Lost records blocked the states from long before them

- **Found by** an independent model tester of the operator's tools. The restore was a regression, and 0.5.0 has the failed undelete too.
- **How it showed.** A log store was abandoned with records that a snapshot had passed. A restore to 50 s earlier and an undelete failed for good with `STORAGE_ERROR`.
- **Cause.** A snapshot does not wait for the segments, so its step can name records that only the log store has. A replay reads the step with the database's next commit, and failed if any record of it was missing.
- **Fix.** It visits the readable records first. At a gap it succeeds if the step starts after the time, if a visited record is later, or if the next base has exactly one more commit, which is later. An undelete succeeds if it has the deletion's last transaction.
  The previous step's end time proves nothing, since it can be later than the first records of this one. So each step now has a start time.
- **Test.** `history-after-lost-log-tail`.
- **Cost.** A comparison in each commit, and about 8 bytes in each step.
