# A deletion took effect without an audit entry

**Found by** an independent model tester of the operator's tools.

**Symptom.** The entry node was killed, or got a second SIGTERM, while a deletion waited for the store. The database was gone, and no log had the request.

**Cause.** The entry was written only with the response.

**Fix.** A first line is logged when the request arrives. It has other field names, so a filter for the earlier entries matches each request once.

**Limit.** That line passes through the [log's queue](../../docs/security.md#audit-log) like all others, and the request does not wait for it.

**Twins.** All audited requests pass this one place.

**Test.** `request_is_in_the_audit_log_before_it_takes_effect` failed before.
