# A revoked token got another request's response

Found by an independent model tester that checked recorded histories.

**How it showed.** A keyed request with a database token waited behind an equal one with the admin token. The token was revoked, a row was committed, and
the waiting request got the first one's response with that row. A stored response also passed `block_reads`.

**Cause.** The token was checked before the wait for the key, and a stored response was sent without another check.

**Fix.** `check_access_to_response` checks the token, its expiry and `block_reads` after the wait, for stored and kept responses.

**Twins.** An export checked its token before it pinned its version: see [replaced-owner-answers.md](replaced-owner-answers.md). Queued requests and open
transactions were already checked when they run.

**Tests.** `token_that_is_revoked_while_it_waits_for_a_key_gets_no_response` and `stored_response_is_withheld_while_reads_are_blocked`. Both failed before.
