# Guesses of the admin token left no trace

**Found by** an independent model review of the manual's promises.

**Cause.** Only requests with a valid admin token were logged.

**Fix.** A node warns of invalid tokens on any route, at most every 10 s, with their total count and without their text.

**Not slowed.** A delay of failures does not slow a caller who takes a missing quick success for a failure. A limit that also holds back successes lets anyone lock out the
administrator, and nodes behind a load balancer see no client addresses. The token's 256 random bits are the protection.

**Test.** `invalid_token_is_logged_without_its_text`.
