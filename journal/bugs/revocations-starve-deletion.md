# Overlapping revocations stopped a shard's deletion of packs

Found by an independent model tester of clients' histories. Two clients revoked a database's tokens in a loop, while another database of the shard was written.
No pack was deleted in 10 snapshot periods, and the store had 1,097 for 8 KB of data.

**Cause.** [A revocation writes a snapshot](revocation-and-repair.md), and deleted nothing. The periodic maintenance skips a shard whose snapshot lock is held.

**Fix.** A revocation's snapshot does all the work of that maintenance.

**Twins.** The removal of finished receipts and the sweep for orphans were skipped too, and are covered. A drain's last snapshot still deletes nothing, since the next owner sweeps.

**Test and cost.** The scenario `overlapping-snapshot-requests`, of which 6 of 6 seeds failed without the fix, with about 340 packs. A revocation may also read the node records of senders with old receipts.
The tester's script now ends with 2 packs.
