# A wrong clock ended a recovery early

A model developer of the history found it as a twin of the same mistake there. A recovery to a time stopped at the first chunk whose records were all 2 s later, and the times of bases and reports never decreased.
So a clock that had been ahead hid the later commits of every database in the shard.

A database now ends only before its own first later commit, and is named if its times run backwards across the timestamp. The replay goes on to the second base after which no base has an earlier time, which reads up to 80 s more of chunks.
The test is `recovery-after-wrong-clock`, with the mutation `trust-one-base-time`.
