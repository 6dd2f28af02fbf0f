# A replica of Python's `libsql` stored rounded integers

- **Found by** an independent model tester of the clients.
- **How it showed.** With `sync_url`, the key 1234567890123456789 was stored as 1234567890123456768. A remote connection got `UNSAFE_REQUEST`.
- **Cause.** The refusal needed `libsql-python-rpc` in the version header. A replica sends only the crate's version, `libsql-remote-0.9.22`.
- **Fix.** A bare version up to 0.9.22, the crate in the newest Python release, gets the refusal too. Refusing every version would fail the correct floats of today's JavaScript and Rust clients.
- **Test.** `test_replica_cannot_write_a_rounded_integer` in `tests/clients/python/test_replica.py`. It fails if the package is upgraded to one with a later crate and the same defect.
- **Cost.** Rust and JavaScript clients on a crate up to 0.9.22 must pass floats between 2^53 and 2^63 as text.
