# A failed listing gave an empty backup

Found by an independent model tester, from reports about S3-compatible stores. A proxy injected the replies.

**How it showed.** `export --store` exited with 0 and had 0 of 40 acknowledged rows when a listing got status 200 with an `<Error>` body, and 10 of 40 when
a listing was truncated without a continuation token.

**Cause.** `object_store` reads any XML document as a complete listing. The commands find the batches of an unsealed log by listing.

**Fix.** The HTTP client checks each listing before the library sees it: its root is `ListBucketResult`, and a truncated one has a token. Otherwise the
request fails and is repeated. So `verify`, `repair`, the nodes' discovery and the collection of garbage get the same check.

**Twins.** Deletions: [deletion-error-abort.md](deletion-error-abort.md). The bodies of objects have checksums.

**Cost.** A listing without `IsTruncated` is never accepted, since it may be incomplete. No store is known to send one.

**Test.** `listing_with_status_200_fails_unless_it_is_complete`, which failed before.
