# A libSQL sync succeeded with pages of two states

- **Found by** an independent model tester of the clients.
- **How it showed.** After a local `VACUUM`, two sums were 4001 and 705 instead of 4002 and 340. After a late response, balances summed to 1001 instead of 1000. And beside a frequent replica, a pull of 8 KB sent 7.8 MB.
- **Cause.** Padding repeated page 1, which the client's WAL stores once. Its position ran ahead of the WAL, which disabled its check for conflicts.
- **Fix.** Padding has distinct pages, and at most 3 ([design](../libsql-frame-numbers.md)).
- **Test.** `tests/clients/javascript/replica-writes.test.ts`. The test replica of `testing/testkit` rejects a repeated page, and `pull_does_not_grow_with_the_pulls_of_a_more_frequent_replica` is in `crates/flotilla/tests/client_port/replicas.rs`.
- **Cost.** Those programs get `WalConflict`. A replica that is far behind others gets some pages repeatedly.
