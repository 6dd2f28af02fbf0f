# A bulk deletion's reply aborted nodes

Found by an independent model tester, from reports about S3-compatible stores. A proxy injected the reply.

**How it showed.** Each node that got a `DeleteResult` with an error for an empty key ended with SIGABRT.

**Cause.** `object_store` unwraps its search for that key among those that it sent.

**Fix.** The check of [incomplete-listings.md](incomplete-listings.md) also fails a deletion whose result has an error for a key that was not requested, or that is no `DeleteResult`. The
deletion is then repeated.

**Test.** `deletion_fails_if_its_result_has_an_error_for_another_key`, which failed before.
