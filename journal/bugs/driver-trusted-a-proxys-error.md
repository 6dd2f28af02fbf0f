# A proxy's error hid a commit from `flotilla_db`

- **Found by** an independent model tester of the clients.
- **How it showed.** A proxy answered a committed `COMMIT` with status 504 and `{"code": 504, "message": ...}`. The driver raised a plain `OperationalError`, and the documented rerun paid twice.
- **Cause.** Any object with those two fields counted as a node's. So did any status 3xx or 4xx, which a firewall can send in place of a response.
- **Fix.** An error is a node's only with exactly its three fields, and from status 500 with one of that status's codes. Anything else is a lost request, which is repeated with its key.
- **Test.** `test_error_of_a_proxy_hides_no_commit`, and `test_lasting_refusal_of_a_proxy_leaves_the_outcome_unknown`.
- **Cost.** A write to a URL that no node serves raises `OutcomeUnknownError`, after three attempts.
