# An export from the bucket can be newer than a later read (open)

Found by an independent model tester of clients' histories. A log PUT was stored, but its response was lost. `export --store` had that commit, and a later read did not. The commit was then acknowledged and kept.

**Cause.** The export has every stored commit. The owner's reads use the last version that it knows to be stored.

**Why it is open.** The bucket is the same whether or not the response has arrived, so an export that omitted the commit could omit an acknowledged one.
The alternative is that every read waits for its database's pending commits, so a hanging log would stop reads too. The manual promises both that such an export has every acknowledged commit and that readers never wait for the writer, so either fix would weaken a promise.

**Test.** The scenario `read-after-bucket-export` is expected to fail.
