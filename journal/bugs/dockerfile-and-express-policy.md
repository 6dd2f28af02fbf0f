# The Dockerfile could not build, and the Express policy locked out readers

**Found by** an independent model tester of the stores, by reading. Neither Docker nor AWS was available, so neither fix has run there.

**The image.** The Dockerfile copies `.cargo`, which its ignore file excluded. CI now makes its production build from a copy of only the files that the Dockerfile names,
and fails if the ignore file excludes one. That check failed before the fix. It costs a copy of 11 MB.

**The policy.** It denied every session to other roles, so `verify`, `list` and `export` failed. By AWS's user guide, a `CreateSession` without a mode falls back from `ReadWrite`
to `ReadOnly`, and `s3express:SessionMode` selects by that mode. The denial now spares `ReadOnly`. It tests for inequality, so that a missing key is denied.

AWS's API reference assigns `PutLifecycleConfiguration` of a directory bucket to identity policies, so a bucket policy may reject or ignore it. That denial, with `DeleteBucket`, is now a service control policy.
