# A failed Turso push committed in part

- **Found by** an independent model tester who tried public reports of other systems.
- **How it showed.** In a table rebuild the inserts failed, `DROP TABLE` committed, and all rows were gone. A failed row counted as pushed.
- **Cause.** The steps of a push depend only on an open transaction, which a failed statement leaves open.
- **Fix.** The first failure rolls the push back ([design](../turso-push.md)). A request that arrives after its retry is refused too.
- **Test.** `crates/sql/engine/tests/engine/turso_push.rs` and `tests/clients/javascript/replica-writes.test.ts`.
- **Cost.** A replica with a row that always fails cannot push until the cause is removed.
