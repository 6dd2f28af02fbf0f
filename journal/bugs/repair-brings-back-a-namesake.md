# After a repair, a later tenant's token opened the earlier tenant's database

- **Found by** an independent model tester of the operator's tools. 0.5.0 has it too.
- **How it showed.** With `--jwt-key-file`, a database was deleted and created again. The only log store was lost before the next segment, and `repair` brought the first database back. The second tenant's token read its rows.
- **Cause.** A revocation waits for a snapshot, so no repair undoes it. A deletion did not, and an issuer's token has only a name and a time.
- **Fix.** With an issuer, a creation or an undelete that reuses a name waits for a snapshot with its deletion. Revoking the issuer's tokens at each repair would instead lock out every tenant of the shard.
- **Test.** `repair-after-reused-name`.
- **Cost.** One snapshot for such a creation, which already waits 5 s. It needs the main bucket.
