# A secondary token secret was never retired after a replacement

**Found by** an independent model tester of the commands. 0.3.0 has it.

**How it showed.** At step 2 of a rotation, a node started with `FLOTILLA_REPLACE_TOKEN_SECRET=true`. After step 3, a node that still had the old secret joined, and accepted the old tokens.

**Cause.** The replacement removed the node's keys from both lists of the history, and then recorded only the signing one.

**Fix.** An active secondary key that signed before the signing one stays active, so step 3 retires it. Any other is at step 1, where it is in neither list.
The first version also revived a retired key, after which a second tester could not rotate back to it.

**Test.** `node_with_a_wrong_or_retired_token_secret_does_not_join` failed before.
