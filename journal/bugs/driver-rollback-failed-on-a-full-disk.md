# After a failed `rollback()`, autocommit writes were lost

- **Found by** an independent model tester of the clients.
- **How it showed.** With a full temporary directory, `rollback()` raised `OSError`. Django's next `INSERT` succeeded inside the abandoned transaction.
- **Cause.** The session forgot its transaction first, and the copy of an open cursor failed before the `ROLLBACK`. A `KeyboardInterrupt` did the same.
- **Fix.** An error of the file fails only its cursor. Any other exception resets the stream, and so does each request that finds a transaction which the application does not have. An exception during a fetch fails the cursor for good, since it may have lost a part of a row.
- **Test.** `test_failure_of_the_temporary_file_loses_no_later_write`.
- **Cost.** None.
