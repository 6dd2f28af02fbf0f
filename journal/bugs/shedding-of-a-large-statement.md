# Load shedding aborted a transaction whose request had over 32 KiB

**Found by** an independent model tester of the clients. 0.3.0 has it too.

**How it showed.** Beside many large reads of its database, a transaction's insert of 40 KB got `OVERLOADED`, and the transaction was aborted. One of 20 KB did not.

**Cause.** A body over 32 KiB waits for its decoding in a queue that could shed it, whatever its baton.

**Fix.** A body whose first or last 32 KiB have the baton of a transaction is not shed there.

**Test.** `large_request_of_a_transaction_is_not_shed_before_decoding` failed before.

**Cost.** Up to 32 KiB of such a body are parsed twice.

**Options.** A body has two fields, so its baton is at one end. `large_request_that_ends_with_its_baton_is_not_shed` failed with a search of the start alone. Parsing up to 32 MiB would block a thread that serves all databases.
Exempting each body that may have a baton, as `check_overload` does, would also exempt streams without a transaction.
