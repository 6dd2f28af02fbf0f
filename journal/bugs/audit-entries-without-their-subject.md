# Two audit entries did not say what had happened

**Found by** an independent model tester of the operator's tools, by reading. An entry had only the method and the path. So `/dump` with `x-namespace` or a host name lacked its database,
and a restore from a file looked like an import, which destroys nothing.

**Fix.** The entries have the fields `database` and `replace`. The rest of a query stays out of the log, since a user might put a secret there.

**Test.** `audit_log_names_the_database_of_a_dump_and_marks_a_restore`.
