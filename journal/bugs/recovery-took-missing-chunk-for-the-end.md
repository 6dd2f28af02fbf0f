# A recovery took a missing last chunk for the end

A model's review of the design deleted the last chunk. `verify` and `restore` exited with 0 and reported completeness, with 0 of 10 rows.

Reports had only times, so the end of the records came from a listing. They now name each shard's last record.

The same code had a second false report: a replaced owner that still reached the archive took its shards for idle, and advanced their time. A report now waits for the confirmation of a read, which is one request every 2 s.

The tests are `damage-of-each-archived-object` and `report-of-replaced-owner`, with the mutations `infer-archive-end` and `report-progress-unconfirmed`.
