# Suspended requests waited for each other

- **Found by** an independent model tester of [suspension](../page-waits.md). No release has it.
- **How it showed.** Of 600 reads of a cold database, eight of them cursors, 427 timed out after 30 s on an idle node. A read waited 9.7 s for a writer. An update of 20 rows beside two clients' transactions of 2 s timed out.
- **Cause.** A request kept its permit to fetch while it waited for a thread or the write lock. Cursors keep their threads while they wait for that permit, which closed a cycle. And each of up to 16 misses gave the lock to another transaction.
- **Fix.** The permit ends with the fetch, and a later miss takes one ahead of the others. A request that has waited 50 ms to run again keeps its lock or thread from then on.
- **Test.** `cursors_that_hold_all_threads_do_not_deadlock_with_suspended_reads`, `read_that_misses_does_not_wait_for_the_write_lock_behind_suspended_writes` and `write_that_has_waited_for_another_transaction_keeps_the_lock_at_its_next_miss`.
- **Cost.** While a transaction holds the lock, all waiting writes fetch their pages, which a small cache may evict before their turn. Not measured.
