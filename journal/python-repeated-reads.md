# A write after another's commit

## Problem

A SQLAlchemy session reads and then writes. `pysqlite` runs the reads outside any transaction, so it never fails, and can lose an update. Our first query takes a snapshot, and any later commit to the database
failed the write. With three workers, Optuna completed 9 of 60 trials and Celery 41 of 60 tasks. Such applications can change only their URL.

## Options

Optuna 5 and Celery's database backend ran with three worker processes against `flotilla dev`, on a saturated machine, so the times are only relative.

| Default | Optuna, 60 trials | Optuna, only each worker's first two trials | Celery, 60 tasks | Cost |
|---|---|---|---|---|
| `IMMEDIATE` | 60 in 3 of 3 runs, 31-36 s | No failure in 20 runs | 60 | Each reader takes the write lock. An idle session, or two in one thread, stall all writers for 5 s. Read-only tokens fail |
| **Repeat the reads** | 60 in 3 of 3 runs, 9-11 s | One failed trial in 7 of 20 runs that began together, and in 6 of 20 others | 60 in 3 of 3 runs | Two more requests for such a write |
| Read outside the transaction, as `pysqlite` does | Not built | | | Lost updates, against the promised snapshot |

## Decision

The driver records a transaction's statements and results until its first write. If that write finds a newer commit, one request sends `ROLLBACK`, `BEGIN IMMEDIATE` and those statements. If all results are equal,
the application cannot tell this transaction from one that began there, so it is serializable. Otherwise it is aborted, since its snapshot is gone. A query's result is kept as its raw bytes, and parsed only for a comparison.
A failed statement, a script, 4 MiB or 1,000 statements end the record. A comparison of pages on the server would not do, since the rows of different workers share pages.

`with_for_update()` uses the same request, so it now takes the lock after earlier queries too. At first it failed after `random()` or `CURRENT_TIMESTAMP` although nothing had been committed
([bug](bugs/for-update-failed-without-a-conflict.md)).

## What remains

The first three runs suggested that Optuna has no real conflict, which was wrong. Two first trials both find no earlier value of a parameter, and both insert one. No serial order allows that, so only a lock before
the read avoids the error. A guess at which reads lead to a write has no history at the first trial. A lock for every read after a recent write, or after an empty result, would make readers wait for writers, and would need
the server to take it back from an idle session. Neither was built. `IMMEDIATE` as the default would break programs that work today, so it is a parameter of the URL.
In later runs of 60 trials, the default lost one trial in 6 of 12, and `?isolation_level=IMMEDIATE` none in 3.
`test_workers_that_both_find_no_row_insert_their_own` is the expected failure.
