# Unmodified SQLAlchemy applications failed with three workers

- **Found by** a model that tried the release as a platform team would.
- **How it showed.** Optuna completed 9 of 60 trials, and Celery 41 of 60 tasks. The URL took no isolation level.
- **Cause.** A session's first query took a snapshot, and any other commit then failed its write.
- **Fix.** The driver [repeats the reads](../python-repeated-reads.md) under the write lock. The URL takes `isolation_level`, without which a real conflict still fails one of Optuna's first trials in a third of its runs.
- **Test.** `test_repeated_reads.py`, and `test_workers_that_update_their_own_rows_do_not_conflict`.
- **Cost.** Two more requests for such a write. After a real conflict, the transaction's later statements fail too.
