# Buffers and revoked tokens

## Problem

A node reserves a request's declared length against its database before the body arrives. Only the owner knows of
a revocation, and it sees a request only once that is complete. So the holder of a revoked token could declare large
bodies, send nothing, and have the database's real requests refused.

## Options

| Option | Verdict |
|---|---|
| Remember the tokens that the owner has refused | Not enough alone: a request that never completes is never refused |
| Ask the owner before each reservation | Rejected. It adds a store round trip to every request |
| Charge buffers to the token instead of the database | Rejected. A tenant with many tokens would get many shares |
| Broadcast revocations | Rejected. A node that starts later, or misses the message, still needs one of the others |
| Ask the owner about a request that is still arriving after 100 ms, and remember its refusals | Chosen |

A request that has already arrived costs one more cache lookup and no timer. The node remembers the revoked
generation or issue time, not the token, so a stock of old tokens buys no more time than one. What remains is 100 ms
plus a round trip for each node, once.
