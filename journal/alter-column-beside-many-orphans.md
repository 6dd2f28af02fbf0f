# ALTER COLUMN times out beside millions of orphans

**Found by** an independent model tester of the fixes after 0.4.0, which takes 1.8 s.

**How it shows.** Beside 6,000,000 orphans, an alteration of an unrelated column of their parent fails with `STATEMENT_TIMEOUT`.

**Cause.** It [compares the identities](alter-column-violation-count.md) of the violations before and after. Each row lexed and hashed the names of its key again.

**Partial fix.** That part of the identity is built once for each key. For 1,200,000 orphans, a debug build on a loaded machine took 2.5 and 2.6 CPU seconds, instead of 3.8 and 4.7.

**Tests.** The identities are unchanged, and `deferred_keys.rs` covers them. No test measures the duration.

**Open.** The duration still grows with the number of orphans. The original case still times out in a debug build, and no release build was measured.

On a release build, an independent model tester's statement beside 6,000,000 orphans succeeded in 7.5 s.
