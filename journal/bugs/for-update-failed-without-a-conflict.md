# `with_for_update()` failed without any other connection

- **Found by** an independent model tester of [the repeated reads](../python-repeated-reads.md), before their release.
- **How it showed.** After `ORDER BY random()` or `func.now()` in the same session, it raised `SQLITE_BUSY`, in every retry.
- **Cause.** `acquire_write_lock` compared the repeated results even if the snapshot was current.
- **Fix.** The same request reads `PRAGMA data_version` before and after. If that is equal, the results need not be. A write that changes nothing would also take the lock, but needs a known table.
- **Test.** `test_lock_after_a_random_result_succeeds_without_another_commit`.
- **Cost.** Two more statements, in the same request. After another's commit, such a query still is a conflict.
