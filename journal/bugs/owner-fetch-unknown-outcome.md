# `owner-fetch.mts` reported a definite failure for a write that had committed

**Found by** an independent model tester of the clients, after a model review of the manual had noted the contradiction.

**How it showed.** The connection to the owner broke after the commit. The wrapper repeated the request, the repetition could not connect, and the application got "connection refused".

**Cause.** The wrapper returned the result of the repetition, whose failure says nothing about the first attempt.

**Fix.** If the first attempt may have been sent, any failure of the repetition becomes status 504 with `OUTCOME_UNKNOWN`, and names both errors.

**Twins.** A refusal of the repetition, such as 401 or 503, had the same effect. `haproxy.cfg` repeats only after a failed connection attempt.

**Tests.** "wrapper: the outcome is unknown if the repetition ..." in `owner-routing.test.ts`. Both cases failed before.

**Cost.** Applications must copy the file again.
