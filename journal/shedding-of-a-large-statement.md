# Load shedding aborts a transaction whose request has over 32 KiB (open)

**Found by** an independent model tester of the clients. 0.3.0 has it too.

**How it shows.** Beside many large reads of its database, a transaction's insert of 40 KB gets `OVERLOADED`, and the transaction is aborted. One of 20 KB does not.

**Cause.** A body over 32 KiB waits for its decoding in a queue that may shed it, whatever its baton.

**Open.** No fix was tried, and it has no test. Exempting each body that may have a baton, as `check_overload` does, would also exempt streams without a transaction.
