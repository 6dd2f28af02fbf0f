# `SUSPEND` turned the keys off for the life of a connection

- **Found by** an independent model tester of the clients.
- **How it showed.** As the first statement of SQLAlchemy's `engine.begin()`, it left the keys off for the pool's later users, who committed orphans.
- **Cause.** The driver began no transaction for it. So it acted as `OFF`, and the `RESUME` inside the transaction ended with the commit. Any client with an implicit `BEGIN` had the same problem.
- **Fix.** It begins the driver's transaction, and the server refuses it outside one.
- **Test.** `test_suspension_as_the_first_statement_ends_with_its_transaction`, and `suspension_outside_a_transaction_is_refused`.
- **Cost.** A program that used it outside a transaction must send `OFF`.
