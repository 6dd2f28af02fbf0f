# One busy database's records blocked its takeover

Found by a model tester of histories. With all snapshots stalled, a killed node held 294 MiB of compressible pages and 241 MiB of one database's records. That database was unserved until the stall ended.

**Cause.** A claim reserved all its inline records in the inherited limit of 512 MiB, which is sized for pages alone. The reservation bounded nothing, since the records were already in memory.

**Fix.** A claim reserves at most an eighth of the limit, as it did for blobs, and extends that as its pages need.

**Test.** `inline_records_reserve_at_most_an_eighth_of_the_inherited_limit`. The tester's script on real processes then served every database within 0.3 s.
The scenario `takeover-with-uneven-backlog` has the same load, and at first also passed without the fix. A database's bytes count twice at admission, so its records stop at half of what the pages leave,
which at 64 MiB probably stayed within the successor's limit. Claims have since come to use the free write budget too. The successor now has a third of the budget, which holds the pages but not the records as well.
With the reservation of all records put back, 3 of 3 seeds fail.
