# `db migrate` printed a tenant's control characters

**Found by** an independent model tester of the data tools, from the code.

**Cause.** A trigger's error message went to the terminal as it was, and could clear it or add a line to the report.

**Fix.** The report shares the replacement of control characters with `db check`. The shell already escapes values, and JSON output escapes them too.

**Test.** `error_message_of_a_tenant_does_not_control_the_terminal`.
