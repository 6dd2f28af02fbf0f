# A later namesake's token opened an undeleted database

Found by an independent model tester of the operator's tools. Tenant A's database was deleted, and B got the name, with a token of an issuer whose clock was 4 s ahead, as permitted. After B's deletion and A's undelete, B's token read A's rows.

**Cause.** An undelete after the reuse of a name revokes the tokens whose `iat` precedes it. A creation first waits for the permitted skew since the name's last deletion, but an undelete did not.

**Fix.** An undelete of a reused name waits as long. A deletion during that wait makes it start again.

**Test and cost.** `undelete_covers_the_token_of_a_later_namesake_from_an_issuer_whose_clock_is_ahead`. Only with `--jwt-key-file`, such an undelete takes up to 5 s longer.
