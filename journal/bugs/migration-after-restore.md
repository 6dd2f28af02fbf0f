# `db migrate` skipped a file of a restored database

**Found by** an independent model tester of the data tools.

**Symptom.** A database was restored from version 2 to 1 during a run. It got file 3, with exit code 0, and file 2 in the next run.

**Cause.** The pending files were computed before the transaction, whose primary key only prevents a repetition.

**Fix.** The transaction first asserts the version and the checksum of every file that it skips. After any failure the command reads the table again, and repeats
the attempt if that has changed. Before, it did so only if fewer files were pending.

**Twins.** `db check` decides nothing from an earlier read. A database that is restored after its own migration is behind, and the next run migrates it.

**Cost.** One statement, and about 35 bytes for each applied file, in each request.

**Test.** `database_that_is_restored_during_a_run_gets_the_files_that_it_has_lost` restores while a proxy holds the request.
